# Testers' programs that the fixes outdated

Thirteen of the testers' scripts for 0.3.0 build a small program on the public crates. Those programs no longer compile, since 0.4.0 deletes tips, and
replaces the two readings that callers mistook. The scripts themselves were run unchanged, with copies of the programs that differ as follows.

| Program | It used | The copy uses |
|---|---|---|
| The flooder | `is_tipped: false` in a write | A write, which has no such field |
| The signer | `Request::Tip`, and `is_tipped` | A held `Request::Check` at the parent's group, which is the nearest that an owner can now do |
| | `Reading::Pending` | `Reading::Unsaved` or `Reading::Undecided` |
| | The view key's plain inbox | Both inboxes. It must see the note, and tries both kinds of clearance. |
| The cheating payer | `Client::saved` | `Client::standing`, and `Standing::Saved` |
| | The plain inbox | `Inbox::of` the address, where payers now post. A second run uses the plain inbox. |
