package api

// GetChargedSubmissionBytes returns what the submissions in progress count against maxBodyBytesPerPolicy.
func (s *Server) GetChargedSubmissionBytes() int64 { return s.policies.submit.bodyBytes.Load() }
