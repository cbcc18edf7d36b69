# A webhook's password was sent still percent-encoded

**Found by** an independent tester (a model) of shops.

**How it showed.** With `http://shop:p%40ss@HOST/hook` the receiver was given `p%40ss`, answered 401, and never got an event. It had worked in 0.4.0.

**Cause.** The `Basic` header was made from the URL's raw text.

**Fix.** User and password are percent-decoded.

**Test.** `the_login_in_a_url_is_percent_decoded`.

**Cost.** A password with a literal `%` before two hex digits must now be written with `%25`.
