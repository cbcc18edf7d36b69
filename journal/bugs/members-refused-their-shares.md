# A draw's members were refused its shares as strangers

**Found by** an independent reviewer (a model) of loosened tests, who took the wait out of the script `forgotten-dealers`.

**How it showed.** In about 10 seeds of 3,000, one member lacked the admission when the holders exited. It got it 0.2 s later.

**Cause.** Requests for shares were paid from the strangers' budget, which allows 5 at once. A group's members all ask at the same moment, so in the seed that was traced two holders told the last one `Busy`.
By the same token, a stranger who kept that budget empty could delay an opening (read, not run).

**Fix.** Each place in the draw's group has a budget of its own, and falls back on the strangers'.

**Test.** The script `forgotten-dealers`, as in 0.3.0. Without the fix, seed 65 failed.

**Cost.** A member can have a holder answer 50 more requests a second.
