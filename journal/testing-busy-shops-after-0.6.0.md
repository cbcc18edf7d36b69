# Testing bookmarks, passes and merges

An independent tester (a model) read the changes, and wrote the scripts in `crates/wallet/tests/wallet/busy_shops.rs`.

## Found and fixed

- **A dated balance counted a coin that was spent before its date.** A served view key reads the log only when asked, or every
  10 minutes. So a pass left out change that another copy had made, and the next balance took it in unasked: 1,100 for a true 300,
  `complete`. A pass now begins by reading the log. A check on demand and a sync take the date at which their own reading began.
- **A statement's closing balance rested on a pass, and gave no date.** A statement for a period asks after every coin again.
  With tens of thousands of coins it may therefore say `complete: false`.

## Held

| Script | Checked |
|---|---|
| A view key with 2,100 uncleared notes and no pushes. Members restart, lose their disks, fail and retire, and the seed clears notes. Each note is posted to 5 members, and 2 answer late | Each complete answer has every final sale, once |
| Two served copies merge under 15 sales a second, beside 2 liars and a view key. A third copy pays 80 rows, and then it or a served one pays all | At least 40 of 45 balances are complete, and those are exact. All is paid within a minute. No key signs twice, and no coin is lost |

Members pass notes on within moments, so the first script seldom has a note at just one honest member of those that answer.

## Changed tests

Five tests set up with `refresh`, which merges what `sync` used to, so they hold as many coins as before. Two checks had gone, and are back:
an idle `refresh` merges nothing, and the shop's tests read the plain `/v1/balance` too.

## Not tried

Deputies and the socket's thread were only read. So were the three pushers, and bookmarks of a short but busy inbox, under faults.
Nothing ran at thousands of sales a second.
