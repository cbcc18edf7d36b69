"""Every kind of client at once, judged against what the recipients hold in the end."""
