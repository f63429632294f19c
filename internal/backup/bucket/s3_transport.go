package bucket

import (
	"bytes"
	"compress/gzip"
	"compress/zlib"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/klauspost/compress/zstd"
)

var (
	// errIncompleteResponse reports a body that has ended early, or is not the document that its request expects.
	errIncompleteResponse = errors.New("the response is incomplete")
	errUnknownEncoding    = errors.New("the response has an unknown Content-Encoding")
)

// validatingTransport reads and checks each body before the library sees the response.
// The library repeats a request after an error of its transport, but never after the status 200, and takes an error document for an empty listing.
type validatingTransport struct{ http.RoundTripper }

// responseBody is the Body of each response of a validatingTransport.
type responseBody struct {
	io.ReadCloser
	// content is decoded, and is cut after MaxObjectSize+1 bytes.
	content []byte
	// isPartial says that content starts at the requested offset. A server may send the whole object instead.
	isPartial bool
	// reachesEnd says that Content-Range shows no byte of the object after content.
	reachesEnd bool
	// hasDeclaredSize says that a header confirms the size. Otherwise a failure of the connection can look like the end of the body.
	hasDeclaredSize bool
}

func (t validatingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Set("Accept-Encoding", "identity")
	response, err := t.RoundTripper.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	body, err := readResponseBody(response)
	if _ = response.Body.Close(); errors.Is(err, errUnknownEncoding) {
		return nil, err
	} else if err != nil {
		// The library replaces each error whose text contains "EOF".
		return nil, fmt.Errorf("%w: %s", errIncompleteResponse, strings.ReplaceAll(err.Error(), "EOF", "end"))
	}
	rootName, isSuccess := parseRootName(body.content), response.StatusCode < http.StatusMultipleChoices
	switch {
	case isSuccess && rootName == "Error":
		response.StatusCode = http.StatusInternalServerError
	case isSuccess && request.URL.Query().Has("list-type") && rootName == "":
		return nil, fmt.Errorf("%w: its %d bytes are no XML document", errIncompleteResponse, len(body.content))
	case response.StatusCode == http.StatusNotFound && !body.hasDeclaredSize && rootName != "Error":
		return nil, errPlainNotFound // The library repeats the request, because the error document may have been cut.
	}
	response.Body = body
	return response, nil
}

func readResponseBody(response *http.Response) (*responseBody, error) {
	body := &responseBody{isPartial: response.StatusCode == http.StatusPartialContent, hasDeclaredSize: response.ContentLength >= 0}
	var buffer bytes.Buffer
	buffer.Grow(int(min(max(response.ContentLength, 0), MaxObjectSize)) + bytes.MinRead)
	_, err := buffer.ReadFrom(io.LimitReader(response.Body, MaxObjectSize+1))
	body.content = buffer.Bytes()
	for _, encoding := range slices.Backward(strings.Split(strings.Join(response.Header.Values("Content-Encoding"), ","), ",")) {
		if err == nil && (len(body.content) > 0 || !body.hasDeclaredSize && response.Request.Method == http.MethodGet) {
			body.content, err = decodeContent(body.content, strings.ToLower(strings.TrimSpace(encoding)))
		}
	}
	if err != nil {
		return nil, err
	}
	if response.StatusCode < http.StatusMultipleChoices {
		if err := body.applyContentRange(response.Header.Get("Content-Range"), response.Request.Header.Get("Range")); err != nil {
			return nil, err
		}
	}
	body.ReadCloser = io.NopCloser(bytes.NewReader(body.content))
	return body, nil
}

// applyContentRange removes the bytes before the requested offset. A server may send another range than requestedRange, which is empty for the offset 0.
func (b *responseBody) applyContentRange(contentRange, requestedRange string) error {
	var first, last, objectSize, offset int
	// The size of the object can be "*".
	if fieldCount, _ := fmt.Sscanf(contentRange, "bytes %d-%d/%d", &first, &last, &objectSize); fieldCount < 2 {
		return nil
	}
	_, _ = fmt.Sscanf(requestedRange, "bytes=%d-", &offset)
	b.isPartial, b.hasDeclaredSize, b.reachesEnd = true, true, last+1 == objectSize
	if first < 0 || len(b.content) != last-first+1 {
		return fmt.Errorf("it has %d bytes, expected the %d of its Content-Range", len(b.content), last-first+1)
	} else if offset < first || offset > last && !b.reachesEnd {
		return fmt.Errorf("its Content-Range is %q, expected one with byte %d", contentRange, offset)
	}
	b.content = b.content[min(offset-first, len(b.content)):]
	return nil
}

// decodeContent reverses one Content-Encoding, which a proxy may apply although the request has asked for none.
func decodeContent(content []byte, encoding string) (_ []byte, err error) {
	var decoder io.Reader
	switch encoding {
	case "", "identity", "aws-chunked": // Some servers return the last one as metadata of the upload.
		return content, nil
	case "gzip", "x-gzip":
		decoder, err = gzip.NewReader(bytes.NewReader(content))
	case "deflate":
		decoder, err = zlib.NewReader(bytes.NewReader(content))
	case "zstd":
		// With a concurrency of 1 the decoder has no goroutine to close.
		decoder, err = zstd.NewReader(bytes.NewReader(content), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(MaxObjectSize))
	default:
		err = fmt.Errorf("%w %q, expected identity, gzip, deflate or zstd", errUnknownEncoding, encoding)
	}
	if err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(decoder, MaxObjectSize+1))
}

// parseRootName returns the name of the root element, or "" unless content is a complete XML document.
func parseRootName(content []byte) string {
	var document struct{ XMLName xml.Name }
	if !bytes.HasPrefix(bytes.TrimLeft(content, " \t\r\n\ufeff"), []byte("<")) || xml.Unmarshal(content, &document) != nil {
		return ""
	}
	return document.XMLName.Local
}
