# Finding the network

## The problem

At 3% an hour, 5 of a file's 7 seeds have left after about 36 hours (computed), and then it leads nowhere. No command wrote a new one.
Wallets outlived that on their saved routes, but not a restore, a new node, or a wallet that slept for a week.

## What a name can be trusted for

These were weighed on paper. The last two were built.

| Option | Verdict |
|---|---|
| A bare name: believe whichever nodes answer there, if `f+1` names agree | No. All names go through one resolver and one path, so one attacker is all of them. It could also reach *any* wallet, by dropping its traffic until it turns to the names. The threat model lets an attacker drop traffic. |
| The same, and the node shows its ticket | A ticket's place is proved by groups that the sleeper does not know. Founders have none. |
| A chain: each set of seeds signs the next | It grows with age, by a link or so a day, and every set that ever signed becomes a way in. |
| The name's key signs the node's key once, offline | The node would need no second secret. But nothing could end such a certificate, so every former node's key would speak for the name for ever. |
| HTTPS at the name | It trusts every certificate authority, and adds TLS and a web server to a node. |
| A name with the node's own key | Built, since people will write it. It follows an address, and ends with the node. |
| **A name with a key of its own, which answers live** | Chosen. The answer quotes a fresh request, the resolver is not trusted, and the key moves from node to node as a file. |

That key has its own port. On the node's port every datagram that does not open would cost a second key agreement, which halves what a flood must send.

Each named seed introduces *one* node, and those nodes count as one group. Having `f+1` of them agree on a whole list would need rosters that agree at that
moment, and gain nothing: the lookup that follows already takes `f+1`.

The price is a standing trust in up to 7 operators, by newcomers and by whoever is cut off from all known groups. The founders' keys had that role
already, with no way to hand it on.

## Which seeds to write

The obvious upkeep keeps the seeds that still answer and replaces the others. It is unsafe. Honest nodes leave and liars need not, so each
replacement is one more chance for a liar to take a place for good. With 1% liars and 3% churn an hour, a place is drawn 260 times a year and 93% of
places end up with a liar (computed). So all are replaced at once by one group, which the premise covers. For the same reason a renewed list never counts
together with the named seeds.

## When

| Option | Verdict |
|---|---|
| Whenever one seed has left, or at every command | It throws away seeds that someone chose for their long lives, for random ones that last a day. |
| Never drop the given seeds, and keep a second list | The keys of departed founders would stay trusted for ever. |
| **When fewer than `2f+1` remain** | Chosen. That is when `f` silent liars could keep a newcomer out. |

A node reads that off its roster. A wallet must ask, at most every 6 hours unless its routes show the whole network. If 3 million wallets all kept the same
seeds and all ran, each seed would get 140 requests a second.

## Wrong guesses

- **That a seed that answers is a seed.** The first roll call was a lookup. In the test with a whole turnover, a wallet that paid all the time ended with a worn file.
  The likely cause: it asks when its routes change, which is just when the leaver is still handing over and answers. A seed now says whether it is a member that means to stay, and the test has passed since.
- **That `status` already spoke of seeds.** A node that had joined and never run said that it was copying its share, with nobody to copy from.
  Such a node still waits 45 s before it turns to its seeds.
- **That the last check could run on the wallet's own host.** That would run tasks of a wallet whose store is closed. It has a socket of its own.
