package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/backup/bucket"
	"github.com/pumice-fleetworks/picket/test/harness"
)

const accessKey, secretKey, region = "test-access-key", "test-secret-key", "us-east-1"

// startS3Server serves the bucket "backups" on the loopback interface, and directs this process and its children to it.
func startS3Server(t *testing.T) {
	program, directory := filepath.Join(harness.GetRootDirectory(), "bin/seaweedfs/bin/weed"), t.TempDir()
	if _, err := os.Stat(program); err != nil {
		harness.SkipUnlessCI(t, "SeaweedFS is missing; .ci/run installs it: %v", err)
	}
	// Outgoing connections take their ports from 127.0.0.1, so those of another address stay free.
	host := fmt.Sprintf("127.83.%d.%d", os.Getpid()>>8&255, os.Getpid()&255)
	arguments := []string{
		"server", "-s3", "-dir=" + directory, "-ip=" + host, "-ip.bind=" + host, "-master.telemetry=false", "-s3.port.iceberg=0",
		"-master.peers=none", "-master.volumeSizeLimitMB=64", "-volume.max=32", "-volume.minFreeSpace=0", "-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock",
	}
	var listeners []net.Listener
	for _, service := range []string{"master", "volume", "filer", "s3"} {
		for _, flag := range []string{"port.grpc", "port"} {
			listener, err := net.Listen("tcp", host+":0")
			require.NoError(t, err)
			port := listener.Addr().(*net.TCPAddr).Port
			listeners, arguments = append(listeners, listener), append(arguments, fmt.Sprintf("-%s.%s=%d", service, flag, port))
			// No flag moves these sockets.
			t.Cleanup(func() { _ = os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%d.sock", service, port)) })
		}
	}
	for _, listener := range listeners {
		require.NoError(t, listener.Close())
	}
	endpoint := listeners[len(listeners)-1].Addr().String()
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": accessKey, "AWS_SECRET_ACCESS_KEY": secretKey, "AWS_SESSION_TOKEN": "", "AWS_REGION": region,
		"AWS_ENDPOINT_URL_S3": "http://" + endpoint, "AWS_EC2_METADATA_DISABLED": "true",
	} {
		require.NoError(t, os.Setenv(name, value)) //nolint:usetesting // t.Setenv forbids t.Parallel, and no other test uses S3.
	}
	var output bytes.Buffer
	server := harness.NewCommand(t, program, arguments...)
	server.Dir, server.Stdout, server.Stderr = directory, &output, &output
	server.Env = append(os.Environ(), "TMPDIR="+directory)
	require.NoError(t, server.Start())
	t.Cleanup(func() {
		if _ = server.Wait(); t.Failed() {
			t.Log(output.String())
		}
	})
	client, err := minio.New(endpoint, &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, ""), Region: region, MaxRetries: 1})
	require.NoError(t, err)
	harness.WaitUntil(t, harness.DefaultTimeout, func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		return client.MakeBucket(ctx, "backups", minio.MakeBucketOptions{})
	})
}

func checkBucketContract(t *testing.T, url string) {
	ctx := t.Context()
	objects, err := bucket.Open(url)
	require.NoError(t, err)
	require.NoError(t, errors.Join(objects.CreateObject(ctx, bucket.DescriptorKey, []byte("own")), objects.CheckSupport(ctx)))
	require.ErrorIs(t, objects.BindDescriptor([]byte("other")).CreateObject(ctx, "a/1", nil), bucket.ErrReplaced)
	objects = objects.BindDescriptor([]byte("own"))
	listNames := func(directory string) (names []string) {
		for name, err := range objects.ListDirectory(ctx, directory, 2) {
			require.NoError(t, err)
			names = append(names, name)
		}
		return names
	}
	require.Empty(t, listNames("a"))
	for _, key := range []string{"first", "a/b/2", "a/b/1.x", "a/b/1", "a/b-c/1", "a/c/1", "a/d/1", "ab/1"} {
		require.NoError(t, objects.CreateObject(ctx, key, []byte(key)))
	}
	require.Equal(t, []string{"1", "1.x", "2"}, listNames("a/b"))
	require.ElementsMatch(t, []string{"b", "b-c", "c", "d"}, listNames("a"))
	require.Empty(t, listNames("series/last"))
	require.ErrorIs(t, objects.CreateObject(ctx, "a/b/1", nil), bucket.ErrExists)
	content, err := objects.ReadObject(ctx, "a/b/1")
	require.NoError(t, err)
	require.Equal(t, "a/b/1", string(content))
	content, err = objects.ReadRange(ctx, "a/b/1", 2, 3)
	require.NoError(t, err)
	require.Equal(t, "b/1", string(content))
	for _, offset := range []int64{3, 9} {
		_, err = objects.ReadRange(ctx, "a/b/1", offset, 3)
		require.ErrorIs(t, err, bucket.ErrTruncated)
	}
	_, err = objects.ReadRange(ctx, "a/b/3", 0, 1)
	require.ErrorIs(t, err, bucket.ErrNotFound)
	for range 2 {
		require.NoError(t, objects.DeleteObject(ctx, "a/b/1"))
	}
	_, err = objects.ReadObject(ctx, "a/b/1")
	require.ErrorIs(t, err, bucket.ErrNotFound)

	var writers sync.WaitGroup
	var successCount atomic.Int32
	for range 3 { // SeaweedFS delays each contender by a second or more.
		writers.Go(func() {
			if objects.CreateObject(ctx, "contended", []byte("content")) == nil {
				successCount.Add(1)
			}
		})
	}
	writers.Wait()
	require.EqualValues(t, 1, successCount.Load())
}

func TestDirectoryKeepsTheBucketContract(t *testing.T) {
	url := "file://" + t.TempDir() + "/new%20directory"
	objects, err := bucket.Open(url)
	require.NoError(t, err)
	require.ErrorIs(t, objects.CreateObject(t.Context(), "a/1", nil), os.ErrNotExist)
	checkBucketContract(t, url)
}

func TestNewClusterIsRestoredFromS3(t *testing.T) {
	t.Parallel()
	startS3Server(t)
	checkBucketContract(t, "s3://backups/contract/")
	keyPath := filepath.Join(t.TempDir(), "backup.key")
	require.NoError(t, os.WriteFile(keyPath, []byte("0123456789abcdef0123456789abcdef\n"), 0o600))
	lost, replacement := startSite(t), startSite(t)
	for _, s := range []*site{lost, replacement} {
		s.url, s.flags = "s3://backups/production", []string{"--key-file", keyPath}
	}
	lost.executeAndClose("empty", "SELECT count(*) FROM sqlite_schema")
	lost.executeAndClose("orders", createTable, insertRows(5000))
	lost.MustRunPicket("snapshot", "create", "empty", "first")
	lost.MustRunPicket("snapshot", "create", "orders", "first")
	lost.runBackup("create")
	lost.executeAndClose("orders", insertRows(10))
	lost.expectStatuses(lost.runBackup("create"), "empty unchanged", "empty@first unchanged", "orders increment", "orders@first unchanged")
	lost.runBackup("prune", "--retain", "0s")
	require.Len(t, lost.runBackup("list", "orders"), 1)
	require.Len(t, lost.runBackup("verify"), 4)
	lost.startService().waitForMetric("passes", func(count float64) bool { return count >= 4 })
	lost.executeAndClose("orders", insertRows(10))
	expected, expectedSnapshot := lost.waitUntilRestorable(), lost.hashDatabase("orders", "--snapshot", "first")
	lost.Stop()

	replacement.expectError("another cluster", "create")
	replacement.expectError("wrong key", "restore", "--all", "--key-file", lost.ClientConfigPath)
	replacement.expectStatuses(replacement.runBackup("restore", "empty"), "empty restored", "empty@first restored")
	replacement.expectStatuses(replacement.runBackup("restore", "--all"), "empty skipped", "empty@first skipped", "orders restored", "orders@first restored")
	require.Equal(t, expected, replacement.hashDatabase("orders"))
	replacement.MustRunPicket("db", "clone", "orders", "clone", "--snapshot", "first")
	require.Equal(t, expectedSnapshot, replacement.hashDatabase("clone"))
	require.Equal(t, expectedSnapshot, hashFile(t, replacement.restoreFile("--snapshot", "first")))
	replacement.MustRunPicket("db", "check")

	replacement.executeAndClose("orders", "UPDATE item SET value = 1 WHERE id = 1")
	replacement.expectError("use --overwrite", "restore", "--all")
	replacement.runBackup("restore", "--all", "--overwrite")
	require.Equal(t, expected, replacement.hashDatabase("orders"))
}
