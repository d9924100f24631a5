package client

import (
	"net/http"
	"net/url"
)

// selectProxy applies HTTPS_PROXY, HTTP_PROXY and NO_PROXY. It never proxies a host
// that IsLoopbackHost accepts, to which the bearer token may be sent unencrypted.
func selectProxy(request *http.Request) (*url.URL, error) {
	if IsLoopbackHost(request.URL.Hostname()) {
		return nil, nil
	}
	return http.ProxyFromEnvironment(request)
}
