# The oracle asked for a ruling that nobody could make

**Found by** the simulator: seed 48, check `balance`, in the code just before `8bf3a59`. It plays another storm now.

**How it showed.** Only a liar had claimed a mark for a cheat's settle, and it then fell silent. One member of its group vanished and was evicted, and the oracle forgave that loss.
0.15 s later another lost its disk. Two members had ruled by then, and the rest were within their second's pause. The wallet stayed incomplete.

**Cause.** An error of the oracle. The survivors hold what they would if those three had saved the spend, and the two that ruled were liars. That is [the known limit](evicted-marker-counts-as-a-denier.md),
but the oracle knew it only for marks that honest nodes had shown.

**Tried first.** Forgiving no loss while a node said that it abstained. A node that abstained wrongly could then make a whole seed count for safety only.

**Fix.** Losses are forgiven as before, and the oracle asks no node whether it abstains. A wallet may leave such a note unknown if a liar's word for it is held, and `f+1` of one group lie or are lost.
A forgiven loss counts for that only until the network is whole 2 s later. Every other check of progress stays.

**Test.** With this rule and no other change, the old seed 48 passes in full. `a_forgiven_loss_excuses_nothing_once_the_network_is_whole_two_seconds_later` holds it to its time.

**In 0.5.0** the excuse and its test were deleted. Such a seed [can fail again](undecided-note-keeps-a-wallet-incomplete.md) since 0.6.0.
