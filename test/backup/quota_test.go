package backup

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/knownbug"
)

// startQuotaGateway returns the URL of a gateway that refuses each write, and passes other requests to the faulty one.
func (s *objectServer) startQuotaGateway(t *testing.T) string {
	gateway := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut {
			http.Error(writer, "<Error><Code>QuotaExceeded</Code><Message>quota exceeded</Message></Error>", http.StatusForbidden)
		} else {
			s.serveRequest(writer, request, true)
		}
	}))
	t.Cleanup(gateway.Close)
	return gateway.URL
}

// deleteProbes gives the state of a backup that only release 0.3.0 has written.
func (s *objectServer) deleteProbes() {
	s.editObjects(func(objects map[string][]byte) {
		maps.DeleteFunc(objects, func(key string, _ []byte) bool { return strings.Contains(key, "/write-probe/") })
	})
}

func TestPruneFreesABucketAboveItsQuota(t *testing.T) {
	t.Parallel()
	s := startFaultySite(t)
	quotaURL := s.server.startQuotaGateway(t)
	s.executeAndClose("orders", createTable)
	s.mustRunBackup("create")
	for _, state := range []struct {
		hasProbes bool
		selected  fault
	}{{true, noFault}, {false, noFault}, {false, unsortedListing}} {
		s.executeAndClose("orders", insertRows(3))
		s.mustRunBackup("create", "--full")
		if !state.hasProbes {
			s.server.deleteProbes()
		}
		s.server.setFaults(func(objectRequest) fault { return state.selected })
		_, err := s.tryBackup(quotaURL, "create")
		require.ErrorContains(t, err, "write-probe")
		_, err = s.tryBackup(quotaURL, "prune", "--retain", "0s")
		require.NoError(t, err, "%+v", state)
		require.Len(t, s.server.listKeys(".part"), 1)
		s.server.setFaults(nil)
		require.NoError(t, s.checkRestore(s.server.intactURL))
	}
}

func TestPruneWithoutProbesDoesNotRelyOnAnEmptyListing(t *testing.T) {
	t.Parallel()
	s := startFaultySite(t)
	s.executeAndClose("orders", createTable)
	s.mustRunBackup("create")
	s.server.deleteProbes()
	// By its name, this layer is years old. A prune that sees no point takes it for abandoned.
	layerKey := s.server.listKeys(".part")[0]
	oldKey := regexp.MustCompile(`-[0-9a-f]{16}-`).ReplaceAllString(layerKey, "-0000000050000000-")
	s.server.editObjects(func(objects map[string][]byte) { objects[oldKey] = objects[layerKey] })
	s.server.setFaults(func(request objectRequest) fault {
		if strings.HasSuffix(request.URL.Query().Get("prefix"), "/points/") || strings.HasSuffix(request.URL.Query().Get("start-after"), "/points/") {
			return emptyListing
		}
		return noFault
	})
	_, err := s.tryBackup(s.server.startQuotaGateway(t), "prune", "--retain", "1h")
	require.ErrorContains(t, err, "write-probe")
	require.NotEmpty(t, s.server.listKeys(oldKey))
}

// A service also adds points, which is unsafe until a write has shown that the bucket is supported.
func TestKnownBugServiceDoesNotStartOnABucketAboveItsQuota(t *testing.T) {
	t.Parallel()
	s := startFaultySite(t)
	s.mustRunBackup("create")
	_, err := s.tryBackup(s.server.startQuotaGateway(t), "run")
	require.ErrorContains(t, err, "write-probe")
	knownbug.ExpectFailure(t, "a service that starts on a bucket above its quota exits instead of pruning", err)
}
