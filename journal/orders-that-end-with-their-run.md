# Orders that end with their run

A person presses Cancel while the server is down, and the server comes back and pays. Three fixes raced the restart: [3 seconds](bugs/restart-beats-a-kept-cancel.md), [2 minutes after a boot](bugs/longer-reboot-still-beats-a-kept-cancel.md),
and [a page that stays open](bugs/reload-strands-a-kept-cancel.md). Each loses to a later or closed page, since a server cannot know of a cancel that never reached it.

So the served page marks its orders `attended`. The wallet stores the mark with the order, and withdraws such an order as it opens, as it does a sweep. An order that the log has decided is finished as before.
The mark lies in the wallet and not in the server, because a command may be the next to open the folder.

| Option | Why not |
|---|---|
| Hold the order until its page repeats it | A closed page leaves it waiting for good, and a page would send with no click |
| Take `check_first` or `unless_twin` for the mark | Programs send those, and were promised that their orders go on |
| Mark by the id's form | A payment request brings its own id |
| End the order when its page falls silent | That would also cover a cut path. But a phone silences every page that is out of sight, so an outage would drop most payments |

None of these was built.

**Cost.** A payment that waits through a restart is "Not sent", though nobody cancelled it. The form says so beforehand. Each order takes two more lookups in the store. Release 0.7.0 ignores the mark.

**What stays.** The pauses after a start, for a program's order that is cancelled on the page. A browser's wallet marks nothing, since its cancels are stored on its own device.

The tests are `attended` in `crates/wallet/tests/wallet`, and `page_cancels` in `lab/thistle-lab/tests/shop`.
