# An extensible cluster map

## Problem

The codec writes fields in order, without tags, and rejects both missing and trailing bytes. Monitors and nodes store the cluster map, so
every new field of a node or a group would have needed a format version with a decoder of its own.

## Options

| Option | Outcome |
|---|---|
| A format version for each change | Not built. Every old field list stays in the code, and an older client cannot read a newer map |
| Tagged fields, as in Protocol Buffers | Not built. It costs a byte for each field, and is a second codec |
| A length before the update, its settings, each node and each group | Chosen. It costs one byte for each row of under 128 bytes. Fields can only be appended |

A decoder skips fields that it does not know. That suits a client, but a monitor would drop them when it saves the row. The map therefore has a
cluster version, and a server refuses one that it does not know. A release whose new field must not be dropped raises it.
