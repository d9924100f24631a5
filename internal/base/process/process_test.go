package process

import (
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

const (
	roleVariable    = "PROCESS_TEST_ROLE"
	addressVariable = "PROCESS_TEST_ADDRESS"
)

// TestMain lets the test binary act as a parent, and as its child, which holds a connection to the test.
func TestMain(m *testing.M) {
	switch os.Getenv(roleVariable) {
	case "parent":
		child, err := Start(os.DevNull, []string{roleVariable + "=child"}, os.Args[0])
		if err != nil {
			panic(err)
		}
		<-child.exited
	case "child":
		ctx, cancel := NewMainContext()
		defer cancel()
		connection, err := net.Dial("tcp", os.Getenv(addressVariable))
		if err != nil {
			panic(err)
		}
		defer connection.Close()
		<-ctx.Done()
	case "failing":
		fmt.Println("first line\nthe cause")
		os.Exit(3)
	default:
		m.Run()
	}
}

func startRole(t *testing.T, role string) *Process {
	t.Helper()
	p, err := Start(filepath.Join(t.TempDir(), "log"), []string{roleVariable + "=" + role}, os.Args[0])
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.Kill)
	return p
}

func TestChildEndsWithItsParentOrOnStop(t *testing.T) {
	for role, end := range map[string]func(*Process){
		"parent": (*Process).Kill,
		"child": func(p *Process) {
			p.Pause()
			p.Stop()
		},
	} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		t.Setenv(addressVariable, listener.Addr().String())
		p := startRole(t, role)
		connection, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		defer connection.Close()
		_ = connection.SetReadDeadline(time.Now().Add(stopTimeout))
		end(p)
		if _, err := io.ReadAll(connection); err != nil {
			t.Errorf("role %s: the child is still connected: %v", role, err)
		}
	}
}

func TestExitDescriptionHasStatusAndLastLogLine(t *testing.T) {
	description := startRole(t, "failing").DescribeExit()
	if !strings.HasPrefix(description, "exit status 3") || !strings.HasSuffix(description, `"the cause"`) {
		t.Errorf("description is %s", description)
	}
}
