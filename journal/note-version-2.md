# A note that binds its memo and fixes its settle

**Problem.** A proof of payment shows the note's ephemeral secret, and with it anyone could seal a second note for the same
coin with another memo. A shop took whichever it listed first, so a proof's holder could move a payment to its own invoice.
Separately, a settle paid a key that only the recipient could derive, so a payer could not keep it out of a
[stalled cell](stalled-cells.md). Users get one new note version for both.

**What must not break.** One key has one settle. Two copies of a wallet that disagreed would burn the coin. So whatever
decides the settle must be bound into the paid key, and nothing that a copy merely believes may enter it.

| Choice | Options | Chosen, and why |
|---|---|---|
| The memo | Sign the note with a second payer's key; bind the memo into the paid key | Bind it. A forged note of either version then leads to a key that nobody paid, and it costs no byte. |
| The settle's key | The recipient skips stalled cells; a hash of the paid key and the address; a hash of the payment's tweak | The tweak. Skipping depends on a hint, and burns coins. The second needs no new archive record, but lets anyone who knows an address find its coins. |
| The counter | A byte in the note; part of the ephemeral secret | The secret. The largest note has no byte to spare, and proofs and stored history need no new field. A retry costs one more key agreement, and only near a hole. |
| Steering change | Redraw the entropy; a counter | A counter. Change keys do not depend on the entropy, and no redraw clears 1,000 outputs at once. A reader of a transaction that is not archived tries 16 keys for each output. |
| Old plans | New variants of the slot value, the transfer and the archive record; a mark inside the plan | A mark: an empty input list, which no plan of version 1 has. It is one decoder, where variants would be three, and two bare tables. |

**Size.** Datagrams shrank to 1,232 bytes in the same release, which would have split each of a payment's 14 note messages.
The worst origin (16 inputs, 1,024 outputs) and a full memo fill all 1,148 bytes. Tighter lengths and dropping the root save about
60 of the 81 bytes needed, and without the root a forged note would open. So a note seals only its first 1,024 bytes when it can, and the
zeros after them are not sent. Nodes store what they always did. The price is that a note of a transaction with both
over 12 inputs and over 64 outputs can be told from others.

**Not fixed.** A payment of version 1 has no bound memo, and its proof says so by carrying none.
