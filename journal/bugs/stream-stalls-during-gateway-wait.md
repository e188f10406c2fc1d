# A fast stream delivered a superseded line after the wait of `--gateways`

- **Found by** a model tester of the clients, with `stream_during_wait_expires_early.py`.
- **Symptom.** With 25 lines a second, an old line ran after the wait, and the last one expired 18 s early.
- **Cause.** The queue of 256 lines blocked the reader, which then took that time for a pause of its process.
- **Fix.** The reader replaces the one unread line, and never blocks.
- **Test.** `input_is_read_while_nothing_takes_its_commands`, which I saw fail with a blocking reader.
- **Real processes.** The script passed once.
- **Cost.** None.
