# The benchmark could not verify a pool after an outage

A model that recorded histories showed why ten pools were unverified after power losses. After an error, a connection compared the number of commits with its own count. In a pool that number includes the other connections' commits, so the benchmark assumed that the failed commit was absent.

Each commit stores 200 random letters. The connection now looks for those, and so learns the outcome of its own commit. The final sums then cover exactly the acknowledged and the found commits.
`TestPoolIsVerifiedAfterUnknownOutcomes` stores half of the commits that it fails, and fails without the fix.

The wide workload stores no such payload, and a pool still cannot be combined with `--app-fault`. The fix costs a scan of the run's rows after each error of a pool.
