# An empty page had chunks asked for twice

**Found by** `a_wiped_node_is_sent_each_record_about_once_and_its_neighbours_next_to_nothing`, once level 2 had shifted a wiped node's start by a round trip. The sources answered with 1.6 times the records' bytes.

**Wrong guess.** The node's switch of level restarted its copying. It did switch late, and now learns its level first, but the count stayed.

**Cause.** A chunk is asked for again once a later page has come, since pages come in order on a stream. An empty range counted as a page, but travels as a datagram and overtakes them.

**Fix.** It counts as no page.
