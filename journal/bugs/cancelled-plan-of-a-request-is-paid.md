# A cancelled plan of a request was paid

**Found by** an independent tester (a model).

**How it showed.** After `cancel ID` and `sign --forget`, `submit` still paid the file.

**Cause.** A cancel only ends the present life of a request's id, and `submit` took whatever life the id had.

**Fix.** A plan holds its life, under the seal. A file of version 1 has the first. See [the gate](../one-gate.md).

**Test.** In `crates/wallet/tests/wallet/gate`, `a_cancelled_plan_of_a_request_is_void_and_a_new_one_pays`.

**Cost.** A plan of an id that was refused before needs an upgraded signer.
