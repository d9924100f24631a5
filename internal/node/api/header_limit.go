package api

import (
	"crypto/sha256"
	"net/http"
	"sync/atomic"
)

// maxLargeHeaderBytes bounds the headers of all requests that each have over maxUnchargedHeaderBytes. It is
// separate from the limit of bodies, because HTTP/2 repeats headers almost for free.
const (
	maxLargeHeaderBytes     = 128 << 20
	maxUnchargedHeaderBytes = 4 << 10
	// maxUnauthorizedHeaderBytes is the separate limit of the requests without the token.
	maxUnauthorizedHeaderBytes = 16 << 20
)

// selectHeaderLimit returns the counter and the limit for the large headers of r.
func (f *Front) selectHeaderLimit(r *http.Request) (usedBytes *atomic.Int64, limitBytes int64) {
	lacksToken := f.access.Token != "" && !hasToken(r, sha256.Sum256([]byte(f.access.Token)))
	if lacksToken || (f.access.requiresCertificate() && !hasClientCertificate(r)) {
		return &f.unauthorizedHeaderBytes, maxUnauthorizedHeaderBytes
	}
	return &f.largeHeaderBytes, maxLargeHeaderBytes
}

// measureHeaders returns the approximate memory of the headers of r.
func measureHeaders(r *http.Request) int64 {
	const overheadBytesPerField = 96
	sizeBytes := len(r.RequestURI) + len(r.Host)
	for name, values := range r.Header {
		for _, value := range values {
			sizeBytes += len(name) + len(value) + overheadBytesPerField
		}
	}
	for name := range r.Trailer {
		sizeBytes += len(name) + overheadBytesPerField
	}
	return int64(sizeBytes)
}
