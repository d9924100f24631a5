package api

import (
	"net/http"
	"strconv"

	"marlowe.example/marrow/apitypes"
	"marlowe.example/marrow/types"
)

func (s *Server) getMinClientVersion() types.ProtocolVersion {
	return s.config.Ledger.Registry().NextVersion().Rules().MinClientVersion
}

// checkClientVersion refuses a client that states a version with which it cannot verify the answer.
func (s *Server) checkClientVersion(r *http.Request) error {
	text := r.Header.Get(apitypes.ClientVersionHeader)
	if text == "" {
		return nil
	}
	version, err := strconv.ParseUint(text, 10, 8)
	if err != nil {
		return newInvalidRequest("header %s is %.32q, expected a protocol version", apitypes.ClientVersionHeader, text)
	}
	return apitypes.CheckClientVersion(types.ProtocolVersion(version), s.getMinClientVersion())
}
