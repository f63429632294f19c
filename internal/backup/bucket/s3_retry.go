package bucket

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/pumice-fleetworks/picket/internal/platform/clock"
)

const (
	// maxAttemptCount is that of the library, whose attempts span about one second.
	maxAttemptCount = 5
	// outageTimeout is the time for which retryRequest continues after the library has first given up.
	outageTimeout = 15 * time.Second
	retryDelay    = 100 * time.Millisecond
)

// retryRequest repeats sendRequest while its error is transient.
func retryRequest(ctx context.Context, isTransient func(error) bool, sendRequest func() error) error {
	err := sendRequest()
	for deadline := time.Now().Add(outageTimeout); isTransient(err) && time.Now().Before(deadline) && clock.Sleep(ctx, retryDelay) == nil; {
		err = sendRequest()
	}
	return err
}

// isUnavailable reports whether the server or a gateway has asked for a later attempt. That says nothing about an object.
func isUnavailable(err error) bool {
	response := minio.ToErrorResponse(err)
	switch response.StatusCode {
	case http.StatusRequestTimeout, http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		return true
	}
	return response.Code == "SlowDown" || response.Code == "RequestTimeout" || response.Code == "ServiceUnavailable"
}

// isTransientReadError is for a listing and the descriptor, which no other read can replace.
func isTransientReadError(err error) bool {
	return isUnavailable(err) || errors.Is(err, errIncompleteResponse) || minio.ToErrorResponse(err).StatusCode == http.StatusInternalServerError
}

// isTransientWriteError includes the 409 with which Amazon answers a conditional write while another request changes the key.
func isTransientWriteError(err error) bool {
	return isUnavailable(err) || minio.ToErrorResponse(err).StatusCode == http.StatusConflict
}
