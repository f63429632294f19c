package backup

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/test/harness"
)

// fault is what a gateway does with one request.
type fault int

const (
	noFault fault = iota
	// lostReply executes the request, and closes the connection.
	lostReply
	// repeatedWrite executes a write, and again in objectServer.repeatWrites.
	repeatedWrite
	delayedRequest
	// plainNotFound is a 404 without an S3 error document.
	plainNotFound
	emptyListing
	unsortedListing
	// cutBody closes the connection within the body of a download.
	cutBody
	flippedBit
	// unmounted sends the request to an empty bucket, whose objects are then discarded.
	unmounted
	ignoredCondition
	// shortListing ends a listing after its first key.
	shortListing
	// errorInSuccess is an S3 error document with the status 200.
	errorInSuccess
	// cutWithoutLength closes the connection within the body of a download or a listing that has no Content-Length.
	cutWithoutLength
	faultCount
	// archived is no fault of a gateway, because it makes an object unreadable.
	archived
)

// objectRequest is a request to the only bucket. key is empty for a listing.
type objectRequest struct {
	*http.Request
	key  string
	body []byte
}

// objectServer is a bucket in memory with two gateways, of which one injects faults.
type objectServer struct {
	faultyURL, intactURL string
	// clockOffset is added to the Date of each reply.
	clockOffset atomic.Int64

	mutex   sync.Mutex
	objects map[string][]byte
	// selectFault may block.
	selectFault    func(objectRequest) fault
	pendingRepeats []objectRequest
}

func startObjectServer(t *testing.T) *objectServer {
	s := &objectServer{objects: map[string][]byte{}}
	s.setFaults(nil)
	for url, injectsFaults := range map[*string]bool{&s.faultyURL: true, &s.intactURL: false} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			s.serveRequest(writer, request, injectsFaults)
		}))
		t.Cleanup(server.Close)
		*url = server.URL
	}
	return s
}

// setFaults ends all faults if selectFault is nil.
func (s *objectServer) setFaults(selectFault func(objectRequest) fault) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.selectFault = selectFault; selectFault == nil {
		s.selectFault = func(objectRequest) fault { return noFault }
	}
}

func (s *objectServer) editObjects(edit func(objects map[string][]byte)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	edit(s.objects)
}

// listKeys returns the ascending keys that contain text.
func (s *objectServer) listKeys(text string) (keys []string) {
	s.editObjects(func(objects map[string][]byte) { keys = slices.Sorted(maps.Keys(objects)) })
	return slices.DeleteFunc(keys, func(key string) bool { return !strings.Contains(key, text) })
}

func (s *objectServer) repeatWrites() {
	s.editObjects(func(objects map[string][]byte) {
		for _, request := range s.pendingRepeats {
			executeRequest(httptest.NewRecorder(), request, objects, noFault)
		}
		s.pendingRepeats = nil
	})
}

func (s *objectServer) serveRequest(writer http.ResponseWriter, received *http.Request, injectsFaults bool) {
	body, err := io.ReadAll(received.Body)
	if err != nil {
		return
	}
	request, selected := objectRequest{received, strings.TrimPrefix(strings.TrimPrefix(received.URL.Path, "/backups"), "/"), body}, noFault
	s.mutex.Lock()
	selectFault := s.selectFault
	if s.mutex.Unlock(); injectsFaults {
		selected = selectFault(request)
	}
	switch selected { //nolint:exhaustive // The others concern the execution or the reply.
	case plainNotFound:
		http.NotFound(writer, received)
		return
	case errorInSuccess:
		_, _ = io.WriteString(writer, "<Error><Code>InternalError</Code></Error>")
		return
	case archived:
		http.Error(writer, "<Error><Code>InvalidObjectState</Code></Error>", http.StatusForbidden)
		return
	case delayedRequest:
		time.Sleep(100 * time.Millisecond)
	}
	reply := httptest.NewRecorder()
	s.editObjects(func(objects map[string][]byte) {
		if selected == unmounted {
			objects = map[string][]byte{}
		} else if selected == repeatedWrite && received.Method == http.MethodPut {
			s.pendingRepeats = append(s.pendingRepeats, request)
		}
		executeRequest(reply, request, objects, selected)
	})
	content := reply.Body.Bytes()
	isDownload := received.Method == http.MethodGet && request.key != "" && reply.Code < 300 && len(content) > 0
	if selected == lostReply {
		panic(http.ErrAbortHandler)
	}
	maps.Copy(writer.Header(), reply.Header())
	writer.Header().Set("Date", time.Now().Add(time.Duration(s.clockOffset.Load())).UTC().Format(http.TimeFormat))
	writer.Header().Set("Content-Length", strconv.Itoa(len(content)))
	if selected == cutWithoutLength && received.Method == http.MethodGet {
		writer.Header().Del("Content-Length")
		writer.Header().Set("Transfer-Encoding", "identity") // The server then ends the body by closing the connection.
		content = content[:len(content)/2]
	}
	if writer.WriteHeader(reply.Code); isDownload && selected == cutBody {
		content = content[:len(content)/2]
	} else if isDownload && selected == flippedBit {
		content[len(content)/2] ^= 1
	}
	_, _ = writer.Write(content)
}

func executeRequest(reply *httptest.ResponseRecorder, request objectRequest, objects map[string][]byte, selected fault) {
	sendError := func(status int, code string) {
		reply.WriteHeader(status)
		_, _ = fmt.Fprintf(reply, "<Error><Code>%s</Code></Error>", code)
	}
	content, exists := objects[request.key]
	reply.Header().Set("ETag", `"0"`)
	switch {
	case request.key == "":
		_ = xml.NewEncoder(reply).Encode(listObjects(request, objects, selected))
	case request.Method == http.MethodDelete:
		delete(objects, request.key)
		reply.WriteHeader(http.StatusNoContent)
	case request.Method == http.MethodPut && exists && selected != ignoredCondition:
		sendError(http.StatusPreconditionFailed, "PreconditionFailed")
	case request.Method == http.MethodPut:
		objects[request.key] = request.body
	case !exists:
		sendError(http.StatusNotFound, "NoSuchKey")
	default:
		http.ServeContent(reply, request.Request, "", time.Now(), bytes.NewReader(content))
	}
}

type listBucketResult struct {
	IsTruncated           bool
	NextContinuationToken string
	Contents              []struct{ Key string }
	CommonPrefixes        []struct{ Prefix string }
}

func listObjects(request objectRequest, objects map[string][]byte, selected fault) (result listBucketResult) {
	query := request.URL.Query()
	getRank := func(key string) string { return key }
	if selected == unsortedListing {
		getRank = func(key string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(key))) }
	}
	var names []string
	for key := range objects {
		suffix, hasPrefix := strings.CutPrefix(key, query.Get("prefix"))
		if index := strings.Index(suffix, "/"); index >= 0 && query.Get("delimiter") != "" {
			key = query.Get("prefix") + suffix[:index+1]
		}
		if token := query.Get("continuation-token"); hasPrefix && selected != emptyListing && key > query.Get("start-after") && (token == "" || getRank(key) > getRank(token)) {
			names = append(names, key)
		}
	}
	slices.SortFunc(names, func(a, b string) int { return strings.Compare(getRank(a), getRank(b)) })
	names = slices.Compact(names)
	if selected == shortListing {
		names = names[:min(len(names), 1)]
	}
	if maxCount, err := strconv.Atoi(query.Get("max-keys")); err == nil && len(names) > maxCount {
		names, result.IsTruncated, result.NextContinuationToken = names[:maxCount], true, names[maxCount-1]
	}
	for _, name := range names {
		if strings.HasSuffix(name, "/") {
			result.CommonPrefixes = append(result.CommonPrefixes, struct{ Prefix string }{name})
		} else {
			result.Contents = append(result.Contents, struct{ Key string }{name})
		}
	}
	return result
}

func listS3Variables(endpointURL string) []string {
	return []string{
		"AWS_ACCESS_KEY_ID=" + accessKey, "AWS_SECRET_ACCESS_KEY=" + secretKey, "AWS_SESSION_TOKEN=", "AWS_REGION=" + region,
		"AWS_ENDPOINT_URL_S3=" + endpointURL, "AWS_EC2_METADATA_DISABLED=true",
	}
}

// faultySite is a site whose services use the faulty gateway of an objectServer.
type faultySite struct {
	*site
	server *objectServer
}

func startFaultySite(t *testing.T) faultySite {
	s := faultySite{startSite(t), startObjectServer(t)}
	s.url, s.variables = "s3://backups/production", listS3Variables(s.server.faultyURL)
	return s
}

// tryBackup runs a command through one of the gateways.
func (s faultySite) tryBackup(endpointURL, subcommand string, arguments ...string) (results []result, err error) {
	command := s.NewCommand(harness.BuildPicket(s.t), s.listArguments(subcommand, append(arguments, "--json")...)...)
	var standardError bytes.Buffer
	command.Env, command.Stderr = append(command.Env, listS3Variables(endpointURL)...), &standardError
	output, err := command.Output()
	require.NotContains(s.t, standardError.String(), "DATA RACE")
	require.NotContains(s.t, standardError.String(), "panic")
	if len(output) > 0 {
		require.NoError(s.t, json.Unmarshal(output, &results))
	}
	if err != nil {
		err = fmt.Errorf("backup %s %v: %w: %s", subcommand, arguments, err, &standardError)
	}
	return results, err
}
