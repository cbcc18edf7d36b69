"""Three copies of one wallet, which must agree on everything through their log."""
