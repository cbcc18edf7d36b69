# Testing the page and the API after 0.6.0

An independent tester (a model) tried the fixes to the page and the HTTP API, on seven real nodes, with Chromium. The machine was overloaded, so no time here is a measurement.

## What broke

All four are fixed, each with a test that fails without its fix.

| Find | Before | After |
|---|---|---|
| [A cancel with a bare `+` was lost in an outage](bugs/plus-in-an-id-is-called-unpaid.md), which 0.6.0 kept | The late request paid | It gets 422 |
| [Two tabs paid twice behind a frozen server](bugs/two-tabs-send-at-once.md) | 2 of 4 tries | 0 of 4 |
| [Three tabs called a running server unreachable](bugs/two-tabs-use-up-the-connections.md) | With five tabs, 1 Send of 5 arrived | 5 of 5 |
| [`order=log` repeated events](bugs/log-order-repeats-a-matched-event.md) | 8 repeats among 737 | None among 144 |

## What held

- **Touch.** At 375×553, runs of touch events with a radius of 25 px, at four spots, never answered the question. A touch that was aimed at the button paid once.
- **Books of the real 0.6.0,** with invoices that were made after their payments. After a kill and the upgrade, all 13 events were unchanged, and all 14 old cursors gave the right rest. A restored copy took them too.
- **`order=log` under 11 kills,** with nodes paused and four payers. Each of 216 invoices was completed once, and no request got an error from a running server. After the fix, three copies had the same bodies in the same order as the reader.
- **Cancels** from ten tabs in an outage all arrived.
- The tests of stalls, and of the generated client, pass.

The export was only read, and not tried with a text that changes.

## The changed tests

None was eased. One expected failure became a plain test, and one test gained an assertion. The other edits were to tests of this same work, and changed what they wait for.
The new tests of the served page passed three times each, and those of the browser's wallet once.

My first test of the tabs' questions had four tabs send in an outage, within the page's 10 s. It failed once, when a tab crashed, and passed once. It also depended on the machine's speed.
The present one has a proxy hold the questions, and wants two out at once. It checks the cause, and no longer the Sends.
