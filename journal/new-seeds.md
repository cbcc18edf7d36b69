# A seed says that it is new

**Problem.** A wallet restored from its words cannot know whether an earlier release kept records under them. It must look in the old places, and says "unknown" while one is in a stalled cell. A wallet made today should never pay that price.

| Option | Why not, or why |
|---|---|
| A flag in the key file | A restore has only the words. |
| A record in the log | An earlier release could still be given the words, and write where nobody looks. |
| A 25th word | Backups and forms have room for 24. |
| The seed's last 64 bits are a hash of the other 192 | Chosen. An old seed matches once in 2^64, and 192 bits exceed the curve's 128. |

Earlier releases must not use such a seed, so each way to it is closed to them:

| Form | For a new seed |
|---|---|
| Words | BIP-39, with the checksum's 8 bits inverted. Each seed has exactly one valid checksum, so a wrong word passes once in 256 times, as before. Taking either checksum with any seed would have doubled that. |
| Key file | One more byte after the sealed secret, which they report as a newer release's. |
| View key | `thistleview2:`, with a checksum of its own, so that a changed digit cannot make an old wallet pass for new. |

**Cost.** Other BIP-39 tools reject the words. The simulator gives a quarter of its owners old seeds, so both kinds stay tested.

Since 0.7.0, 16 of the 192 bits are [a second mark](bugs/restored-folder-fences-unasked.md).
