package outages

import (
	"context"
	"fmt"
	"testing"
	"time"

	"marlowe.example/marrow/internal/node/nodetest"
)

// service is a node or a gateway with one dependency.
type service interface {
	start()
	stop()
	// injectFault makes the dependency fail. It returns the function that repairs it.
	injectFault(*fault) (repair func())
	// checkEffect returns nil once the fault has reached the service, which must report a refusal and silence.
	checkEffect(context.Context, *fault) error
	// checkRecovery returns nil once the service uses the dependency, reports no failure, and has settled a transfer with id.
	checkRecovery(ctx context.Context, id string) error
}

// The rows with the longest timeouts are first.
var dependencies = []struct {
	name       string
	newService func(*testing.T) service
}{
	{"token", newGatewayWithToken},
	{"directory_store", newNodeWithDirectoryStore},
	{"postgresql_store", newNodeWithPostgreSQLStore},
	{"archive", newNodeWithArchive},
	{"node_of_a_client", newGatewayWithProxy},
	{"tmpfs_store", newNodeWithTmpfsStore},
	{"disk", newNodeWithDisk},
}

// The test logs each time to recovery. docs/runbook.md has the limits that follow from the timeouts.
func TestServiceReturnsAfterEachFaultOfEachDependency(t *testing.T) {
	for _, dependency := range dependencies {
		for _, kind := range []faultKind{faultSilence, faultRefusal, faultSlowness, faultLoss} {
			t.Run(fmt.Sprint(dependency.name, "/", kind), func(t *testing.T) {
				t.Parallel()
				s := dependency.newService(t)
				s.start()
				nodetest.WaitUntil(t, func(ctx context.Context) error { return s.checkRecovery(ctx, "before") })
				checkOutage(t, s, kind, false)
				checkOutage(t, s, kind, true)
			})
		}
	}
}

func checkOutage(t *testing.T, s service, kind faultKind, isAtStart bool) {
	phase := "running"
	if isAtStart {
		phase = "starting"
		s.stop()
	}
	t.Logf("%s while %s", kind, phase)
	injected := newFault(t, kind)
	repair := s.injectFault(injected)
	if isAtStart {
		s.start()
	}
	nodetest.WaitUntil(t, func(ctx context.Context) error { return s.checkEffect(ctx, injected) })
	injected.end()
	repair()
	repairedAt := time.Now()
	nodetest.WaitUntil(t, func(ctx context.Context) error { return s.checkRecovery(ctx, phase) })
	t.Logf("recovery from %s while %s took %v", t.Name(), phase, time.Since(repairedAt).Round(10*time.Millisecond))
}
