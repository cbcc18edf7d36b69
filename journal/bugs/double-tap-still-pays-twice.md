# Two taps on Send still paid a request twice

**Found by** an independent tester (a model) of the page and the browser wallet.

**How it showed.** On a phone, Send was refused for a request that had been paid by hand. It was tapped twice more, 0.55 s apart. The first tap pulled "Pay it a second time" under the finger.

**Cause.** [The earlier fix](double-tap-pays-twice.md) relied on an answer pushing the buttons down. This one replaced a taller answer.

**Fix.** From a tap until the form is edited, the answers above the buttons never shrink.

**Test.** `page_retries::a_shorter_answer_pulls_no_button_under_the_finger`.

**Cost.** Some empty space under a short answer.

**Rejected.** Ignoring a tap at the place of the last one leaves a person who means it with a dead button.
