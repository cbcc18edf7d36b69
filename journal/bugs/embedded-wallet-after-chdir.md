# An embedded wallet lost its folder when the program changed directory

**Found by** an independent tester (a model) of the clients.

**How it showed.** After `Handle::open("shop", ..)` and `set_current_dir`, `close` gave `Stopped` on a healthy disk.

**Cause.** The handle kept the relative path, and used it again for the lock file and the routes.

**Fix.** The folder and the network file are resolved at the call.

**Test.** `a_wallet_keeps_its_folder_when_the_program_changes_directory`.

**Cost.** Errors name the absolute path.
