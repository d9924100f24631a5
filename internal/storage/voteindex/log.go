package voteindex

import (
	"context"
	"errors"
	"sync"

	"marlowe.example/marrow/internal/base/codec"
	"marlowe.example/marrow/internal/storage/recordlog"
	"marlowe.example/marrow/types"
)

var errLimitReached = errors.New("vote limit is reached")

// voteRecord is one record of the vote log.
type voteRecord struct {
	hasPermit bool
	votes     types.Aggregate
}

func (r *voteRecord) Code(c *codec.Coder) {
	c.Bool(&r.hasPermit)
	r.votes.Code(c)
}

// Log holds every verified aggregate that added a signer, in arrival order. Its
// exported methods are safe on any goroutine.
type Log struct {
	mutex sync.Mutex
	file  *recordlog.Log
	// appended, unless nil, is closed by the next append.
	appended chan struct{}
	buffer   []byte
	// droppedBytes is the difference between a cursor and its offset in file.
	droppedBytes uint64
}

// LoggedVotes is one aggregate of a Log.
type LoggedVotes struct {
	types.Aggregate
	// Cursor resumes reading after this aggregate, on the same node.
	Cursor uint64
}

// ReadVotes returns up to limit aggregates after cursor, and the cursor to
// continue from. Cursor 0 is the start, and a cursor past the end is the end.
func (l *Log) ReadVotes(cursor uint64, limit int) (votes []LoggedVotes, next uint64, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	next = l.file.Size() + l.droppedBytes
	offset := cursor - min(cursor, l.droppedBytes)
	err = scanValues(l.file, offset, func(location recordlog.Location, record *voteRecord) error {
		if len(votes) >= limit {
			next = location.Offset + l.droppedBytes
			return errLimitReached
		}
		votes = append(votes, LoggedVotes{record.votes, location.End() + l.droppedBytes})
		return nil
	})
	if errors.Is(err, errLimitReached) {
		err = nil
	}
	return votes, next, err
}

// WaitForVotes blocks until the log extends past cursor, or ctx ends.
func (l *Log) WaitForVotes(ctx context.Context, cursor uint64) error {
	l.mutex.Lock()
	if l.appended == nil {
		l.appended = make(chan struct{})
	}
	appended, size := l.appended, l.file.Size()+l.droppedBytes
	l.mutex.Unlock()
	if size > cursor {
		return nil
	}
	select {
	case <-appended:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (l *Log) appendRecord(record *voteRecord) (recordlog.Location, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.appended != nil {
		close(l.appended)
		l.appended = nil
	}
	l.buffer = codec.Append(l.buffer[:0], record)
	return l.file.Append(l.buffer)
}

// replaceFile takes a file that lacks only old records. The cursors after those stay valid, and a read from an
// earlier cursor can repeat votes, but skips none.
func (l *Log) replaceFile(file *recordlog.Log) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	replaced := l.file
	l.file, l.droppedBytes = file, l.droppedBytes+replaced.Size()-min(file.Size(), replaced.Size())
	return replaced.Close()
}

func (l *Log) syncFile() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.file.Sync()
}

// scanValues visits the records from offset on. Like a damaged record, one that
// does not decode is skipped.
func scanValues[T any, P codec.Pointer[T]](log *recordlog.Log, offset uint64, visit func(recordlog.Location, *T) error) error {
	return log.Scan(offset, func(location recordlog.Location, payload []byte) error {
		if value := new(T); codec.Decode(payload, P(value)) == nil {
			return visit(location, value)
		}
		return nil
	})
}
