# A short page of a listing hid databases

Found by a model that read the S3 client. `restore --all` omitted databases and exited with 0 if a page with fewer keys than requested preceded an error document with the status 200.
A connection that ended within a listing failed a restore, and an archived layer stopped all later points while the service stayed healthy.

## Cause

The client inferred from the number of keys that the last page was not empty, and took such a page for the end. minio-go decodes any XML as a listing, takes a missing `IsTruncated` for false,
repeats nothing after the status 200, and gives up on a 503 after about a second. A response without `Content-Length` had the size -1, which was reported as damage.

## Fix

- A transport below the library reads, decodes and checks each body, so the library repeats a faulty one like a failed connection.
  The first version wrapped `io.ErrUnexpectedEOF`, and the library replaces each error with that text, so a corrupt object was no longer recognized.
- No page proves an end. Each listing ends with a request for the key that follows the directory, and continues after its last key if that request shows an omission.
  Trusting a page with keys and an explicit `IsTruncated` would save that request, but SeaweedFS has sent false ends while it stopped.
- A body without a declared size is complete if the server has no byte after it. Two equal downloads would not show that, because a proxy can cut both at one byte.
- An object is unreadable only if it fails before and after a read of the descriptor. One failure before it was not enough: an outage that ended in between was reported as damage.
- An audit that fails, or finds damage, makes the service unhealthy.

## Cost

One more request for each complete listing, and for each download behind a proxy that removes `Content-Length`. A bucket that keeps answering 503 fails a command after about 17 s instead of 2 s.

## What remains

A refused connection is repeated for only about a second. An object that gives 500 for several seconds, while the descriptor is readable, counts as unreadable. Brotli is refused with an error.

## Tests

`internal/backup/bucket/s3_test.go` cuts each response at each byte. `TestClaimsHoldOnAFaultyBucket` has three more faults, and `TestArchivedLayerMakesTheServiceUnhealthyUntilANewBase` checks the health.
