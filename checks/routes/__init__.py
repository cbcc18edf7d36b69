"""One payment request, which the copies of a wallet pay and stop by every route at once."""
