package archivenet

import (
	"crypto/sha256"

	lru "github.com/hashicorp/golang-lru/v2"
)

// The first byte of a request is its kind, and the rest is the query. Kind 0 is not used.
const (
	requestContent uint8 = iota + 1
	requestHash
)

// maxCachedReplies bounds the replies that wait for the request that follows that for their hash.
const maxCachedReplies = 16

func encodeRequest(kind uint8, query []byte) []byte { return append([]byte{kind}, query...) }

// GetQuery returns the query in request.
func GetQuery(request []byte) []byte { return request[min(len(request), 1):] }

// Server answers the requests of other nodes' clients. It is safe for concurrent use.
type Server struct {
	answerQuery func(query []byte) ([]byte, error)
	hashed      *lru.Cache[string, []byte]
}

// NewServer takes the function that answers a query. Its replies must not be empty, and
// those to FetchAgreed must be the same on all nodes at all times.
func NewServer(answerQuery func(query []byte) ([]byte, error)) *Server {
	hashed, _ := lru.New[string, []byte](maxCachedReplies) // Only a size below 1 fails.
	return &Server{answerQuery: answerQuery, hashed: hashed}
}

// Serve returns nil if request is malformed, or if the node lacks the data. The result is read-only.
func (s *Server) Serve(request []byte) []byte {
	if len(request) == 0 || (request[0] != requestContent && request[0] != requestHash) {
		return nil
	}
	query := request[1:]
	reply, isCached := s.hashed.Get(string(query))
	if !isCached {
		var err error
		if reply, err = s.answerQuery(query); err != nil {
			return nil
		}
	}
	if request[0] == requestContent {
		return reply
	}
	s.hashed.Add(string(query), reply)
	return new(sha256.Sum256(reply))[:]
}
