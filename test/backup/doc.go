// Package backup tests `picket backup` on real clusters, with a directory and with the S3 server of SeaweedFS.
package backup
