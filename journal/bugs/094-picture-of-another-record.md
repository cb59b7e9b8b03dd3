# The page drew one record under another's name

Status: fixed

**Found by** a model that wrote none of the code, using the web page in a browser.

**How it showed.** An empty search left the last picture. A drag while a picture loaded zoomed into the old record. A row from before a fresh start drew the new record of that number.

**Cause.** The picture was replaced only by another, and was named after the row and not the answer.

**Fix.** It is cleared by an empty search, and as soon as another record is asked for. An answer with another key or time than the row is not drawn.

**Test.** `test_true_page.py`: the tests of a search that finds nothing, of a picture that loads, and of a row from before a fresh start.

**Cost.** While it follows the newest record, the picture is blank as the next one loads.
