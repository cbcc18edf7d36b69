# The demo was refused on fuse-overlayfs

**Found by** an independent tester (a model), before any release had it.

**How it showed.** `thistle demo` ended with "the file system of … is FUSE". Release 0.6.0 ran there. Containers without privileges often have that as their root.

**Cause.** The demo and `devnet` made their nodes as `node init` does, which now [refuses such a file system](remount-makes-honest-stores-copies.md).

**Fix.** Their money is for play, so they skip that check. `node init` and `node join` keep it, so the tests that make real nodes need another temporary folder there.

**Test.** `it_also_passes_on_a_file_system_where_no_real_node_is_made`, in `crates/thistle/tests/quick_start/demo.rs`. With its library preloaded, the program before the fix refused the demo.
