package api

import (
	"net/http"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/internal/base/recentset"
)

const (
	refusalSlotCount = 1 << 17
	// fingerprintBytes of a body include the first ID and, for a single transfer, its signature.
	fingerprintBytes = 512
)

// submissionAttempt describes a submission whose body has started to arrive. The zero value is a first attempt.
type submissionAttempt struct {
	isRetry bool
	// refusal is present while the node's last answer to this body was the problem overloaded.
	refusal recentset.Entry
}

// describeAttempt takes the prefix of the body of r. It also recognizes a retry without apitypes.RetryHeader.
func (s *Server) describeAttempt(r *http.Request, prefix []byte) submissionAttempt {
	refusal := s.refusedBodies.Locate(prefix[:min(len(prefix), fingerprintBytes)])
	return submissionAttempt{isRetry: r.Header.Get(apitypes.RetryHeader) == "true" || refusal.IsPresent(), refusal: refusal}
}
