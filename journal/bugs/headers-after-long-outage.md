# The headers of a month-long outage took minutes

**Found by** a model that read the log's code.

**Cause.** Each header is built from its predecessor, so it waited for that one's commit.

**Fix.** One command holds up to 256 consecutive headers, which the leader builds from each other.

**Test.** `headers_of_a_month_long_outage_are_issued_within_30_seconds`.

**Cost.** A new kind of log entry. A site still files 32 intervals per receipt, one receipt after another.
