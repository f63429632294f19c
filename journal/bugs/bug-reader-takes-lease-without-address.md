# After an outage, an owner had no `owner_address`

A model that tested the clients found it. A process had a writer that reconnects after an error, and a `mode=ro` connection. After two of three nodes had paused for 15 s,
other processes got `SQLITE_BUSY` without an address for 8 of 8 databases, until the owner closed them. 0.2.0 did not have it.

## Cause

A reader settles its process's commit with an unknown outcome by opening the database, and passed only `config`. The writer joined that pending open, and kept its lease.

## Fix

The unknown commit keeps the address of its lease, and the reader's open uses it. The other options of an open do not outlast it, and a joining writer's `takeover` is recorded already. The fix has no cost.

## Test

`TestReaderSettlesTheUnknownOutcomeOfItsProcess` checks the address of each lease request.
