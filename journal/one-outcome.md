# What has become of an id

Five enums said that: `OrderState`, `IdPeek`, `IdUse`, `Outcome` and `Cancelled`. A copy's own knowledge and a reading of the log looked alike, so [a paid id was refused as a twin](bugs/paid-id-is-refused-as-a-twin.md).

`Wallet::outcome` now gives the answer, and the library and the API only word it. It denies a payment only from a `Look`, whose fields are private to the one function that has read the log and the old slots. `IdPeek` and `IdUse` are gone.

Two others stay, since they answer other questions. `OrderState` is what this copy knows without the network, which lists and dry runs need. `Cancelled` is the verdict of a cancel that the log has taken, and covers payouts too.

Not done: `OrderState::Refused` can still be stale, if the id was asked for again at another copy. The compiler does not keep a caller from wording it as a denial.
