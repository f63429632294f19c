# Cloned owners and stopped clocks

## Problem

The protocol assumed that one epoch has one writer. A virtual machine that is restored twice from a memory snapshot breaks that in two ways.
Clones that open later drew the same owner token from a generator that was seeded once, so both won the same epoch. Clones of an open database
share the epoch outright. A member acknowledged a second record at an occupied LSN without comparing it, so both clones saw success.

The clock of such a machine also stands still. Its lease then never lapses, and it kept serving reads after a member had refused its renewal.

## Options

| Option | Outcome |
|---|---|
| Read each token from the kernel | Chosen. It separates clones that open after the snapshot, and does nothing for a database that was open in it |
| A member refuses a record that differs from the one it keeps at that LSN, or that its checkpoint has passed | Chosen. Quorums intersect, so at most one clone commits each LSN, and the other fails |
| Stop there | A wrong first guess. The loser leaves up to two copies under the winner's epoch, and recovery chose between equal epochs by the order of replies |
| Recovery prefers the record that the next one chains to. At the end of the log it takes the one with more copies, and asks all members if the other could still have a quorum | Chosen |
| Any refused renewal ends the lease | Too strict: a failed contender can leave a higher epoch on one member. The lease is suspended until a majority grants that renewal or a later one |

`TestRegressionClonedOwnerCannotReplaceRecord` puts the winner on A, B and C and the loser on D and E, and lets C, D and E answer first.

## What remains

If a disk of the winner is lost before anything follows the disputed record, two copies stand against two, and [nothing tells them apart](bugs/bug-cloned-owner-and-lost-disk.md). The database then counts as damaged until an operator keeps one.
An owner whose clock has stopped and that reaches no member cannot learn that it has been replaced.

## Reads that waited for a dead node

A hedged read ended only with a success or with every member's answer. After a checkpoint had freed a chunk, four members said so and the fifth was dead: 9.5 s
in the simulation. A majority of "not found" is not enough to give up, because another owner's checkpoint can be on a minority. The read now ends at the first answer
that the reader's own checkpoint explains. A block read ends in the same way at the first replica that is ahead of it.
