# The backup service ignored a repaired database for minutes

A model that tested the operator's tools left a database damaged for 3 minutes beside a service, and then deleted and restored it. Its next commit was restorable only after 145 s.

Each failed pass doubles the pause before the next, up to 155 s, and nothing but a successful pass ended that. The pause now applies only while the database's listed position is that of the failed pass.
After a change it is at most as long as that pass has taken.

**Cost.** A damaged database that keeps changing gets a failing pass, and a log message, in up to every round.

**Test.** `TestChangeOfAFailingDatabaseEndsItsBackoff`.
