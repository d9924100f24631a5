package outages

import (
	"context"
	"fmt"
	"testing"
	"time"

	"marlowe.example/marrow/internal/node/nodetest"
	"marlowe.example/marrow/internal/operator/devnet"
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

// maxRunningRows bounds the nodes that share the cores, since none is ready while its blocks are late.
const maxRunningRows = 10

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
	runningRows := make(chan struct{}, maxRunningRows)
	for _, dependency := range dependencies {
		for _, kind := range []faultKind{faultSilence, faultRefusal, faultSlowness, faultLoss} {
			t.Run(fmt.Sprint(dependency.name, "/", kind), func(t *testing.T) {
				t.Parallel()
				runningRows <- struct{}{}
				t.Cleanup(func() { <-runningRows })
				s := dependency.newService(t)
				s.start()
				pollUntil(t, func(ctx context.Context) error { return s.checkRecovery(ctx, "before") })
				checkOutage(t, s, kind, false)
				checkOutage(t, s, kind, true)
			})
		}
	}
}

// pollUntil waits a slot between its checks, whose requests would otherwise take the nodes' CPU time.
func pollUntil(t *testing.T, check func(context.Context) error) {
	t.Helper()
	nodetest.WaitUntil(t, func(ctx context.Context) error {
		err := check(ctx)
		if err != nil {
			devnet.SleepFor(ctx, slot)
		}
		return err
	})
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
	pollUntil(t, func(ctx context.Context) error { return s.checkEffect(ctx, injected) })
	injected.end()
	repair()
	repairedAt := time.Now()
	pollUntil(t, func(ctx context.Context) error { return s.checkRecovery(ctx, phase) })
	t.Logf("recovery from %s while %s took %v", t.Name(), phase, time.Since(repairedAt).Round(10*time.Millisecond))
}
