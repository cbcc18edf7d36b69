"""Stories that a random workload seldom tells."""
