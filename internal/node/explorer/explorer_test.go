package explorer

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestHandlerServesOnlyStaticFiles(t *testing.T) {
	for _, test := range []struct {
		method, path, expectedType string
		expectedStatus             int
	}{
		{http.MethodGet, "/", "text/html", http.StatusOK},
		{http.MethodGet, "/main.js", "text/javascript", http.StatusOK},
		{http.MethodHead, "/style.css", "text/css", http.StatusOK},
		{http.MethodGet, "/explorer.go", "text/plain", http.StatusNotFound},
		{http.MethodPost, "/", "text/plain", http.StatusMethodNotAllowed},
	} {
		response := httptest.NewRecorder()
		NewHandler().ServeHTTP(response, httptest.NewRequest(test.method, test.path, nil))
		if contentType := response.Header().Get("Content-Type"); response.Code != test.expectedStatus || !strings.HasPrefix(contentType, test.expectedType) {
			t.Errorf("%s %s returned %d with %q, expected %d with %q", test.method, test.path, response.Code, contentType, test.expectedStatus, test.expectedType)
		}
		if policy := response.Header().Get("Content-Security-Policy"); response.Code == http.StatusOK && policy != contentSecurityPolicy {
			t.Errorf("%s has Content-Security-Policy %q, expected %q", test.path, policy, contentSecurityPolicy)
		}
	}
}
