package api

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"
)

// recordingConnection keeps what is written to it.
type recordingConnection struct {
	net.Conn
	mutex      sync.Mutex
	written    []byte
	writeCount int
}

func (c *recordingConnection) SetWriteDeadline(time.Time) error { return nil }

func (c *recordingConnection) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.written, c.writeCount = append(c.written, data...), c.writeCount+1
	return len(data), nil
}

func TestCoalescedWritesKeepTheirOrderAndArriveInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writeCount = 2000
		source, connection := rand.NewChaCha8([32]byte{}), new(recordingConnection)
		random, writer := rand.New(source), coalescingWriter{connection: connection}
		var expected []byte
		for index := range writeCount {
			data, mayDelay := make([]byte, random.IntN(2000)), random.IntN(20) > 0
			if index%100 == 0 {
				data = make([]byte, random.IntN(3*coalescedBytes))
			}
			_, _ = source.Read(data) // It never fails.
			if expected = append(expected, data...); writer.write(data, mayDelay) != nil {
				t.Fatalf("write %d failed", index)
			}
			isDue := !mayDelay && len(data) > 0
			if index%50 == 49 {
				time.Sleep(maxWriteDelay)
				isDue = true
			}
			if synctest.Wait(); isDue && !bytes.Equal(connection.written, expected) {
				t.Fatalf("after write %d, the %d sent bytes differ from the %d expected",
					index, len(connection.written), len(expected))
			}
		}
		if connection.writeCount > writeCount/4 {
			t.Errorf("%d writes took %d calls, expected at most a quarter as many", writeCount, connection.writeCount)
		}
	})
}

func TestDelayedWriteThatIsNotReadClosesTheConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, client := net.Pipe()
		writer := coalescingWriter{connection: server}
		if err := writer.write([]byte("frame"), true); err != nil {
			t.Fatal(err)
		}
		time.Sleep(maxWriteDelay + writeTimeout + time.Second)
		if _, err := client.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Errorf("the client's read has the error %v, expected %v", err, io.EOF)
		}
		if err := writer.write([]byte("frame"), true); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("the next write has the error %v, expected %v", err, os.ErrDeadlineExceeded)
		}
	})
}

func TestPacedReaderDelaysOnlySmallReadsAndLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expected := make([]byte, 10*coalescedBytes+1)
		_, _ = rand.NewChaCha8([32]byte{}).Read(expected) // It never fails.
		for _, isPaced := range []func() bool{func() bool { return true }, func() bool { return rand.IntN(2) == 0 }} {
			reader := &pacedReader{socket: iotest.DataErrReader(bytes.NewReader(expected)), isPaced: isPaced}
			if actual, err := io.ReadAll(reader); err != nil || !bytes.Equal(actual, expected) {
				t.Fatalf("read %d bytes with error %v, expected the %d written", len(actual), err, len(expected))
			}
		}
		start := time.Now()
		upload := &pacedReader{socket: bytes.NewReader(expected[1:]), isPaced: func() bool { return true }}
		if _, err := io.ReadAll(upload); err != nil || time.Since(start) > 0 {
			t.Errorf("an upload took %v with error %v, expected no delay", time.Since(start), err)
		}
	})
}

func TestOnlyASocketThatStaysFullHasAStandingQueue(t *testing.T) {
	for name, test := range map[string]struct {
		readCount    int
		readDuration time.Duration
		expected     bool
	}{
		"long backlog":  {2 * minBacklogReads, minBacklogDuration / minBacklogReads, true},
		"fast upload":   {100, minBacklogDuration / 200, false},
		"after a pause": {minBacklogReads / 2, time.Second, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			socket := bytes.NewReader(make([]byte, test.readCount*coalescedBytes+1))
			reader, buffer := pacedReader{socket: socket, isPaced: func() bool { return true }}, make([]byte, coalescedBytes)
			for range test.readCount {
				time.Sleep(test.readDuration)
				if _, err := reader.Read(buffer); err != nil {
					t.Fatal(err)
				}
			}
			if actual := reader.hasStandingQueue.Load(); actual != test.expected {
				t.Errorf("%s: hasStandingQueue is %t, expected %t", name, actual, test.expected)
			}
			if _, err := reader.Read(buffer); err != nil || reader.hasStandingQueue.Load() {
				t.Errorf("%s: the read that empties the socket returned %v, or left a standing queue", name, err)
			}
		})
	}
}

func TestReaderWaitsForTheNextAdmissionUnlessItHasResponded(t *testing.T) {
	const admissionDelay, responseDelay = 100 * time.Millisecond, 30 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		reader := pacedReader{
			socket: iotest.OneByteReader(bytes.NewReader([]byte("abc"))), isPaced: func() bool { return false },
			getAdmissionDelay: func() time.Duration { return admissionDelay }, responded: make(chan struct{}, 1),
		}
		time.AfterFunc(admissionDelay+responseDelay, func() { reader.responded <- struct{}{} })
		for index, expected := range []time.Duration{0, admissionDelay, responseDelay} {
			start := time.Now()
			if count, err := reader.Read(make([]byte, 8)); count != 1 || err != nil || time.Since(start) != expected {
				t.Errorf("read %d returned %d bytes and %v after %v, expected 1 byte after %v", index, count, err, time.Since(start), expected)
			}
		}
	})
}
