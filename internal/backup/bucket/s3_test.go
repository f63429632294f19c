package bucket

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"
)

const (
	testContent  = "0123456789"
	testPageSize = 2
)

var testNames = []string{"a", "b", "c", "d", "e"}

// gateway changes the response of a correct server. A response has no declared size unless it sets one.
type gateway func(request *http.Request, response *http.Response, body []byte) []byte

func (g gateway) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	serveRequest(recorder, request)
	response := recorder.Result()
	response.Request, response.ContentLength = request, -1
	response.Header.Del("Content-Length")
	response.Body = io.NopCloser(bytes.NewReader(g(request, response, recorder.Body.Bytes())))
	return response, nil
}

func serveRequest(writer http.ResponseWriter, request *http.Request) {
	query := request.URL.Query()
	if request.Method == http.MethodPut {
		return
	} else if !query.Has("list-type") {
		http.ServeContent(writer, request, "", time.Now(), strings.NewReader(testContent))
		return
	}
	isListed := map[string]bool{}
	for _, key := range []string{DescriptorKey, "series/a/0", "series/b/0", "series/c/0", "series/d/0", "series/e/0", getProbeKey(0)} {
		if suffix, hasPrefix := strings.CutPrefix(key, query.Get("prefix")); hasPrefix && key > max(query.Get("start-after"), query.Get("continuation-token")) {
			if query.Get("delimiter") != "" {
				key = query.Get("prefix") + strings.SplitAfter(suffix, "/")[0]
			}
			isListed[key] = true
		}
	}
	keys, document := slices.Sorted(maps.Keys(isListed)), ""
	if len(keys) > testPageSize {
		keys = keys[:testPageSize]
		document = fmt.Sprintf("<IsTruncated>true</IsTruncated><NextContinuationToken>%s~</NextContinuationToken>", keys[testPageSize-1])
	}
	for _, key := range keys {
		if strings.HasSuffix(key, "/") {
			document += "<CommonPrefixes><Prefix>" + key + "</Prefix></CommonPrefixes>"
		} else {
			document += "<Contents><Key>" + key + "</Key></Contents>"
		}
	}
	_, _ = io.WriteString(writer, "<ListBucketResult>"+document+"</ListBucketResult>")
}

func runWithGateway(t *testing.T, g gateway, check func(*testing.T, Bucket)) {
	synctest.Test(t, func(t *testing.T) {
		client, err := minio.New("127.0.0.1:1", &minio.Options{
			Creds: credentials.NewStaticV4("test", "test", ""), Region: "us-east-1", MaxRetries: maxAttemptCount, Transport: validatingTransport{g},
		})
		require.NoError(t, err)
		check(t, s3Bucket{client: client, name: "backups", descriptor: []byte(testContent)})
	})
}

func checkAllReads(t *testing.T, objects Bucket) {
	var names []string
	for name, err := range objects.ListDirectory(t.Context(), "series", 1000) {
		require.NoError(t, err)
		names = append(names, name)
	}
	require.Equal(t, testNames, names)
	content, err := objects.ReadObject(t.Context(), "series/a/0")
	require.NoError(t, err)
	require.Equal(t, testContent, string(content))
	content, err = objects.ReadRange(t.Context(), "series/a/0", 2, 5)
	require.NoError(t, err)
	require.Equal(t, testContent[2:7], string(content))
	_, err = objects.ReadRange(t.Context(), "series/a/0", 8, 5)
	require.ErrorIs(t, err, ErrTruncated)
}

func setError(response *http.Response, status int, code string) []byte {
	response.StatusCode = status
	response.Header.Del("Content-Range")
	return []byte("<Error><Code>" + code + "</Code></Error>")
}

func TestOneFaultyResponseChangesNoResult(t *testing.T) {
	replaceListing := func(replace func(document string) string) gateway {
		return func(request *http.Request, _ *http.Response, body []byte) []byte {
			if !request.URL.Query().Has("list-type") {
				return body
			}
			return []byte(replace(string(body)))
		}
	}
	faults := []gateway{
		func(_ *http.Request, response *http.Response, _ []byte) []byte {
			return setError(response, http.StatusOK, "InternalError")
		},
		replaceListing(func(string) string { return "<html></html>" }),
		replaceListing(func(string) string { return "<ListBucketResult></ListBucketResult>" }),
		replaceListing(func(document string) string { return strings.Replace(document, ">true<", ">false<", 1) }),
		replaceListing(func(document string) string {
			return strings.Replace(document, "<IsTruncated>true</IsTruncated>", "", 1)
		}),
	}
	const maxBodySize, maxRequestCount = 260, 8
	for size := range maxBodySize {
		faults = append(faults, func(_ *http.Request, _ *http.Response, body []byte) []byte { return body[:min(size, len(body))] })
	}
	for _, fault := range faults {
		for faultIndex := range maxRequestCount {
			requestCount := 0
			runWithGateway(t, func(request *http.Request, response *http.Response, body []byte) []byte {
				if requestCount++; requestCount == faultIndex+1 {
					return fault(request, response, body)
				}
				return body
			}, checkAllReads)
		}
	}
}

func TestCompressedAndWholeResponsesAreAccepted(t *testing.T) {
	runWithGateway(t, func(_ *http.Request, response *http.Response, body []byte) []byte {
		var buffer bytes.Buffer
		writer := gzip.NewWriter(&buffer)
		_, _ = writer.Write(body)
		_ = writer.Close()
		response.Header.Set("Content-Encoding", "gzip")
		return buffer.Bytes()
	}, checkAllReads)
	runWithGateway(t, func(request *http.Request, response *http.Response, body []byte) []byte {
		if request.Header.Get("Range") == "" {
			return body
		}
		response.StatusCode, response.Header = http.StatusOK, http.Header{"Last-Modified": {time.Now().UTC().Format(http.TimeFormat)}}
		return []byte(testContent)
	}, checkAllReads)
}

// RFC 9110, section 15.3.7, lets a server send another range than the requested one.
func TestOtherRangeThanRequestedIsNoDamage(t *testing.T) {
	replaceRange := func(shift, maxSize int, completeLength string) gateway {
		return func(request *http.Request, response *http.Response, body []byte) []byte {
			if request.URL.Query().Has("list-type") || response.StatusCode >= http.StatusMultipleChoices {
				return body
			}
			var first int
			_, _ = fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-", &first)
			first = min(max(first+shift, 0), len(testContent)-1)
			end := min(first+maxSize, len(testContent))
			response.StatusCode = http.StatusPartialContent
			response.Header.Set("Content-Range", fmt.Sprintf("bytes %d-%d/%s", first, end-1, completeLength))
			return []byte(testContent[first:end])
		}
	}
	for _, completeLength := range []string{fmt.Sprint(len(testContent)), "*"} {
		for _, c := range []struct{ shift, maxSize int }{{0, 1}, {0, 3}, {-1, 3}, {-2, 100}} {
			runWithGateway(t, replaceRange(c.shift, c.maxSize, completeLength), checkAllReads)
		}
		for _, shift := range []int{1, -2} { // These ranges lack the first requested byte.
			hasFailed := false
			runWithGateway(t, func(request *http.Request, response *http.Response, body []byte) []byte {
				if hasFailed || request.Header.Get("Range") == "" {
					return body
				}
				hasFailed = true
				return replaceRange(shift, 2, completeLength)(request, response, body)
			}, checkAllReads)
		}
	}
}

// The server ignores ranges, so the request that confirms the end of a download can be cut too.
func TestTwoCutDownloadsAreNoDamage(t *testing.T) {
	for _, sizes := range [][]int{{4, 0}, {4, 3}, {1, 0}} {
		for _, c := range []struct{ offset, size int64 }{{0, wholeObject}, {2, 8}} {
			remainingSizes := sizes
			runWithGateway(t, func(_ *http.Request, response *http.Response, _ []byte) []byte {
				response.StatusCode, response.Header = http.StatusOK, http.Header{"Last-Modified": {time.Now().UTC().Format(http.TimeFormat)}}
				size := len(testContent)
				if len(remainingSizes) > 0 {
					size, remainingSizes = remainingSizes[0], remainingSizes[1:]
				}
				return []byte(testContent[:size])
			}, func(t *testing.T, objects Bucket) {
				content, err := objects.ReadRange(t.Context(), "series/a/0", c.offset, c.size)
				require.NoError(t, err)
				require.Equal(t, testContent[c.offset:], string(content))
			})
		}
	}
}

func TestOutageOfSomeSecondsFailsNoOperation(t *testing.T) {
	for _, status := range []int{http.StatusServiceUnavailable, http.StatusTooManyRequests, http.StatusInternalServerError} {
		var endTime time.Time
		runWithGateway(t, func(_ *http.Request, response *http.Response, body []byte) []byte {
			if time.Now().Before(endTime) {
				return setError(response, status, "Outage")
			}
			return body
		}, func(t *testing.T, objects Bucket) {
			startOutage := func() { endTime = time.Now().Add(10 * time.Second) }
			startOutage()
			checkAllReads(t, objects)
			startOutage()
			_, err := objects.ReadObject(t.Context(), "series/a/0")
			require.NoError(t, err)
			startOutage()
			require.NoError(t, objects.CreateObject(t.Context(), "series/f/0", nil))
		})
	}
}

func TestOnlyAFailureOfOneObjectMakesItUnreadable(t *testing.T) {
	for _, c := range []struct {
		status       int
		code, path   string
		isUnreadable bool
	}{
		{http.StatusForbidden, "InvalidObjectState", "series", true},
		{http.StatusForbidden, "AccessDenied", "series", true},
		{http.StatusBadRequest, "KMS.DisabledException", "series", true},
		{http.StatusInternalServerError, "InternalError", "series", true},
		{http.StatusServiceUnavailable, "SlowDown", "series", false},
		{http.StatusForbidden, "AccessDenied", "/", false},
		{http.StatusInternalServerError, "InternalError", "/", false},
	} {
		runWithGateway(t, func(request *http.Request, response *http.Response, body []byte) []byte {
			if strings.Contains(request.URL.Path, c.path) {
				return setError(response, c.status, c.code)
			}
			return body
		}, func(t *testing.T, objects Bucket) {
			_, err := objects.ReadObject(t.Context(), "series/a/0")
			if require.Error(t, err); c.isUnreadable {
				require.ErrorIs(t, err, ErrUnreadable, c)
			} else {
				require.NotErrorIs(t, err, ErrUnreadable, c)
			}
		})
	}
}

func FuzzResponseBody(f *testing.F) {
	f.Add([]byte("<Error></Error>"), "", "bytes 0-14/15")
	f.Add([]byte{0x1f, 0x8b}, "zstd, gzip", "")
	f.Fuzz(func(t *testing.T, content []byte, encoding, contentRange string) {
		body, err := readResponseBody(&http.Response{
			StatusCode: http.StatusOK, ContentLength: -1, Request: &http.Request{Method: http.MethodGet}, Body: io.NopCloser(bytes.NewReader(content)),
			Header: http.Header{"Content-Encoding": {encoding}, "Content-Range": {contentRange}},
		})
		if err == nil {
			parseRootName(body.content)
			require.LessOrEqual(t, len(body.content), MaxObjectSize+1)
		}
	})
}
