package api

import "net/http"

// maxLargeHeaderBytes bounds the headers of all requests that each have over maxUnchargedHeaderBytes. It is
// separate from the limit of bodies, because HTTP/2 repeats headers almost for free.
const (
	maxLargeHeaderBytes     = 128 << 20
	maxUnchargedHeaderBytes = 4 << 10
)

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
