# stopping-server-gives-away-its-token

**Found by** an independent tester (a model).

**How it showed.** Another user listened on the port of a server that was stopping, or that ran in a container. `balance` sent that user the read token, and printed the answer as complete.

**Cause.** Commands trusted the URL in the lock file. A port does not say who listens there.

**Fix.** They ask through `shop/server.sock`, in a folder that only the owner can enter, and send no token. A stopping server empties the lock file, so that commands wait for it.

**Test.** `a_command_asks_its_own_server_in_a_folder_of_any_depth_and_nobody_at_a_port` in `crates/thistle/tests/commands/served.rs`.

**Cost.** A command cannot ask a server of 0.7.0, one on another machine, or one whose folder takes no socket. Commands of 0.7.0 still go by the URL. Some tools cannot copy a socket, and a killed server leaves it.
