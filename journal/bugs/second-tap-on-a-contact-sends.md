# A second tap on a contact paid it, or removed the next

**Found by** an independent tester (a model) of the page.

**How it showed.** With an amount typed, two taps on a contact's Pay sent the money, since the page jumped and Send came under the finger. Three taps on Remove deleted three contacts.

**Cause.** The page ignored only the second click of a quick double click. Remove asked nothing.

**Fix.** [One rule](../one-rule-for-taps.md) covers every button that pays, cancels or deletes. Remove asks first.

**Test.** `page_taps` in `lab/thistle-lab/tests/shop`.

**Cost.** A tap that is meant, at the spot of the last one, is ignored with a word if another button has come there.
