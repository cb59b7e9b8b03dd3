# A frozen header, a false refusal of the token, and a banner that never ended

Status: fixed

**Found by** a model that wrote none of the code, using the web page in a browser.

**How it showed.** With a wrong token the header stayed, with its buttons. A frozen monitor made a right token "refused". A failed command's banner stayed for good.

**Cause.** A style rule lost against a more specific one. Every error counted as a refusal. Only the next command cleared the banner.

**Fix.** The rule names the two elements. Other errors are shown as they are. The banner ends after 15 s.

**Test.** The last two of `test_true_page.py`.

**Cost.** None.
