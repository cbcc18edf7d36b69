# wrong-method-has-no-error-body

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** A 405 had an empty body.

**Cause.** The router had a fallback for paths only.

**Fix.** It has one for methods, with the code `invalid`.

**Test.** The table of bad requests in `lab/thistle-lab/tests/shop/api.rs`.

**Cost.** None.
