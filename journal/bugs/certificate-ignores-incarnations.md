# certificate-ignores-incarnations

**Found by** a reviewer (a model), by reading.

**How it showed.** `Certificate::verify` took an acknowledgement that named another incarnation of a member. Only tests call it.

**Cause.** The client had its own copy of the check, and only that one looked at incarnations.

**Fix.** Both use `Acknowledgement::is_from`.

**Test.** `another_incarnation_of_a_member_is_an_outsider` in `crates/protocol/tests/certificates.rs`.

**Cost.** None.
