# The test of an isolated monitor failed on a machine with many sockets

**Found by** a repeated run of the tests beside other clusters, in which `TestStatusNamesAMonitorOutsideTheQuorum` failed once.

## How it showed

After the test had isolated one monitor, the other two did not reach each other for two minutes.

## Cause

The test's proxy identified the caller of each connection by a read of `/proc/net/tcp`, under a mutex. With 24,000 sockets a read took 87 ms.
The isolated monitor dials faster than that, so a queue grew in which the other monitors' connections timed out. The product was not at fault.

## Fix

One read serves all connections that were accepted before it began. The test's assertions and timeouts are unchanged.

With 50,000 sockets the old proxy only slowed the test. With 165,000 it failed 3 of 3 runs, and the new one none of 3.

## Cost

None.
