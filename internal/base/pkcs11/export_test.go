package pkcs11

import "time"

// SetCallTimeout must precede any concurrent use of k.
func (k *Key) SetCallTimeout(timeout time.Duration) { k.callTimeout = timeout }

// SkipReconnectInterval lets the next call restart the helper.
func (k *Key) SkipReconnectInterval() {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.nextReconnectTime = time.Time{}
}

// GetHelperArguments returns the arguments and the process ID of the running helper.
func (k *Key) GetHelperArguments() ([]string, int) {
	return k.helper.command.Args, k.helper.command.Process.Pid
}
