# One rule for taps

The page moves by itself: answers, banners and rows come and go, and a phone's keyboard scrolls it. Release 0.7.0 guarded one button against that, and testers then [paid and deleted through two others](bugs/second-tap-on-a-contact-sends.md).

**The rule,** in `page/taps.js`: taps at one spot are a run. A run works only the button that its first tap met, and only while that means what it meant then. Send means the form's three fields, and a row's button means its order or contact.
A run ends when the person taps elsewhere, moves the mouse away, scrolls or types. An ignored tap gets a notice that takes no room.

| Option | Why not |
|---|---|
| Ignore a button for half a second after it has moved | The reported taps were up to 800 ms apart, and a slow answer moves the page at any time. Tests of it would depend on the load |
| Keep each button out of the last tap's column | Rows of buttons have no room, and Send would jump sideways. The one button that does so still does, so that a meant answer is seldom ignored |
| Ask before every payment | The question's own button has the same problem |

Only the rule was built. It sees taps, and not a finger on its way to a first tap, so a row that shifts just then is still hit. Remove therefore asks, Pay only fills in the form and names the contact, and a cancel pays nothing.

The tests scroll the button under the last tap themselves, so no timing enters. They use a mouse on a phone's screen. Nobody has tried a real phone.
