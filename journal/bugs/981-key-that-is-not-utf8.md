# A key that is not UTF-8 reads back as another

Status: fixed

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** `dump --key` took a key with a Latin-1 byte. The record's own decision, read back and sent again, made a second record.

**Cause.** `check_decision` does not check the encoding, though `submit` does. JSON and Python each replace the byte in their own way.

**Fix.** `dump` and `pulse` refuse a key or type that is not UTF-8. A C++ client may still send any bytes, as the release allowed, and reads them back exactly; stored records with such keys must stay readable, so `check_decision` is unchanged.

**Cost.** None that was seen.

**Test.** `test_the_listed_decision_of_any_key_makes_no_second_record` in `test_commands_say_only_what_holds.py` failed before the fix.
