# The status was healthy with a monitor outside the quorum

Found by a model that tested the operator's tools. One monitor's etcd port was cut off while its main port answered. `picket status` exited with 0, so the operator replaced another monitor, and none could lead.

## Cause

A monitor's report said only that its own disk holds a map. `/health` did check the quorum.

## Fix

The report says whether the monitor knows a leader. If not, the status is `degraded` and names it. A linearizable read would prove more, but would delay every report of such a monitor until its timeout.

## Cost

One field in `picket/3`. A monitor of release 0.2.0 still passes.

## Tests

`TestStatusNamesAMonitorOutsideTheQuorum`. It stops the other monitors, because a partition of one port needs privileges.
