# An old spare head hid lost journals

**Found by** an independent tester (a model) of the operator's tools. It came with [the spare head](one-bad-page-in-the-head-loses-a-store.md), and was in no release.

**How it showed.** Seven nodes tried 0.6.0, went back, and paid. Their heads and journals were zeroed, and they were upgraded. Each opened as it had been when it went back, and coins paid twice.

**Cause.** The spare head relies on `synced.N` to show a lost sync. Release 0.5.0 keeps up neither, so they agreed on the old state.

**Fix.** The spares include the last mark, and their head counts only while the store has that mark. Release 0.5.0 makes a new one at each start.

**Test.** `but_not_once_a_release_that_keeps_no_spares_has_run`, in `crates/store/tests/spares.rs`.

**Cost.** One small write with each mark. A lost head still costs the store if 0.5.0 ran it last, or its mark is damaged or void too.
