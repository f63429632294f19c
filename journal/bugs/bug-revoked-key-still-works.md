# `revoke` succeeded, and a key still worked

Found by a model that tested the certificates.

## An earlier key of a name that was added again

A revocation was keyed by the certificate's whole URI, prefix and `read_only` included, and `revoke` sees only the newest certificate. Servers now key it by the name.
That also covers the keys that were replaced under 0.2.0, which a refusal in `add-client` would not. Such a refusal remains for a certificate of 0.1.0, which has no name.

## One confirmation

The command succeeded with one server. When that one stopped and the others started, they served the key. It now needs a majority of the monitors, from which
a restarted node gets the revocation before its map, or enough of each group that the rest is no majority. Requiring the monitors alone would have broken the promise that it needs none.

## Cost

`revoke` fails in an outage that leaves neither majority. The reachable servers still enforce it.

## Tests

`TestRevocationCoversEarlierPermissionsOfName`, `TestRevokeFailsWhileOtherServersCouldServeTheKey`.
