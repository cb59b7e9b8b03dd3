# A key that is not UTF-8 reads back as another

Status: open

**Found by** a model that wrote none of the code, testing the clients.

**How it showed.** `dump --key` took a key with a Latin-1 byte. The record's own decision, read back and sent again, made a second record.

**Likely cause.** `check_decision` does not check the encoding, though `submit` does. JSON and Python each replace the byte in their own way.

**Fix.** Not tried yet.

**Test.** `test_the_listed_decision_of_any_key_makes_no_second_record` in `test_commands_say_only_what_holds.py` is expected to fail.
