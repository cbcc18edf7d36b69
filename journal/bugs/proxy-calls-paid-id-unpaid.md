# Behind a proxy, a paid id with a slash was called unpaid

**Found by** an independent tester (a model).

**How it showed.** nginx passed `/v1/payments/W%2F2027%2F0088` on decoded. No route matched, and the answer was the 404 `not_found` that means "not paid".

**Cause.** A routing error shared its status and code with an answer about money, and a path cannot carry every id.

**Fix.** Routing errors are 400 `no_such_path`. Every request that names an id or a reference has a form with a query, which the page and the manual use.
A proxy can also make one valid name out of another: `/a` and `x/../a` arrive as `a`. So a name in a path gets no denial and no cancel while the history, an open order or a request of this run has such a double (`names.rs`).

**Options that lost.** A route that takes slashes would answer for `a/b` when `a//b` was meant. Refusing such ids would break programs whose ids are base64, one time in 64.

**Tests.** `names::*` in `lab/thistle-lab/tests/shop`.

**Cost.** The first denial or cancel by path after a start reads the history. A double that the server has never seen, as at another copy, is not caught: the query form is the cure for that.
