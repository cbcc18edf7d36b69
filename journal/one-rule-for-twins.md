# One rule for a payment that is entered again

## The problem

The page mints an id for each form, so the wallet cannot tell a payment that was entered again from a second one. Up to 0.6.0 the page had a guard for each known way: an equal order waits now,
a lost attempt is tried again, a form has ended unpaid, a form was held back. Each kept its own starting point, and all began at a click on Send. [Four scenes](bugs/page-pays-twice-unasked.md) fell between them.

## The rule

Ask if an equal payment waited or was sent at any time since the form was filled in (`twins.js`). Every Send, first or repeated, goes through it.

| Choice | Why | Rejected |
|---|---|---|
| The form's past ends at its first touch, at what the page had seen | That needs no server, and can only be too early | Asking the wallet then: it may be down. A date: copies have their own |
| No edit moves it, and a reload keeps it until a payment leaves the form | Whoever retypes a field, or refills the form, means the same payment | Keeping the fields too: a browser's wallet would sync its disk at each key |
| The page remembers the orders that it saw | A backup or a standby lists none of them, and they may still pay | |
| A twin that ended unpaid does not count | Cancel and send again is the usual way to correct a payment | |
| An answer covers only the payments that its question was about | It used to switch all checks off | |
| Each Send first has the wallet look at the network | Another copy's payment shows up to 5 s late otherwise | |
| A wallet that is behind asks only if this form has failed before | Otherwise every payment in an outage would ask, and nobody would read the question | |

**Cost.** Send takes one look at the network more, and in an outage 2 s before the order is taken. A form that was touched and left asks about an equal payment made elsewhere, even days later.

## A question that was read

| Option | Result |
|---|---|
| Put the answer's text where Send was | This was 0.6.0. Any link, banner or keyboard that moves the page undoes it |
| Ignore taps for some time | A run of taps can be any length |
| Ignore a tap at the last tap's spot | The button is dead for whoever has scrolled it there |
| Type a word | Safe, but the heaviest on a phone |
| **Keep the button out of the last tap's column** | Chosen. Everything moves the page up or down, and nothing sideways (`question.js`) |

The button is then a third of the row wide, and changes sides if a tap falls above or below it.

## Who looks

At first only the page did, so [two Sends that met](bugs/two-tabs-send-at-once.md) passed each other.

| Option | Result |
|---|---|
| Tabs take turns by a Web Lock | Built first. It binds one browser, and none on plain HTTP |
| Ids that follow from the terms and the last payment | Not built: a cancelled id of that kind must be asked for again, as only a request's can |
| The wallet checks, and the page no longer looks first | Not built: the page must also ask about orders that only its last server had, and while the wallet is behind |
| **The wallet checks as it stores the order, and the page asks the same code first** | Chosen (`order/twins.rs`). The locks and the page's own search of the history are gone |

**Cost.** A Send reads the history since its form was touched twice, on the wallet's thread. If the copy does not have that event, it reads all of it. That was not timed.

## Two copies

An order that waits is in no log, so two copies could each take one. But a copy folds all earlier entries before the log takes its own. So the order keeps its condition, on disk too, and that is judged
against the log each time the order is queued. A twin that is decided later takes the order's proposal back, as it does for a payment request. The order that comes second is refused.

| Option | Result |
|---|---|
| The fold voids an intent beside a twin | Not built: it needs a new record, and "since" is a place in one copy's history |
| Forget the second order, and leave its id as it was | Not built: its caller may have been told that it waits, and the id may wait at a third copy. It would vanish from every list |
| **Refuse its id in the log, with the twins as the reason** | Chosen. The answer is the same 409, and also has a `refusal`. The form asks, and pays under a new id or after that refusal |

If a person pays beside a waiting order at the same copy, that order's condition then allows the new one, which may overtake it.

1,500 seeds of the race passed, with either copy holding the turn. The test fails if the proposal is not taken back, and if the condition is not judged again.

## What is left

- A form that has handed its order over cannot ask any more. The page says that it was not sent, and why.
- Someone who pays at one copy beside an order that waits at another gets only one of the two, if the new one is paid first. The other is listed as refused.
- A payment without the condition, as from a command, asks nothing if it comes second.
