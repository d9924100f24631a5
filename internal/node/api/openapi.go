package api

import (
	"encoding/json"
	"net/http"
	"path"
	"reflect"
	"strings"
	"sync"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"marlowe.example/marrow/apitypes"
)

const (
	mediaTypeJSON   = "application/json"
	mediaTypeEvents = "text/event-stream"
	mediaTypeBinary = "application/octet-stream"
)

// newHumaAPI omits Huma's documentation page, which loads scripts from a CDN. It also serves the OpenAPI documents
// itself, because Huma would encode one for each of the first concurrent requests.
func newHumaAPI(mux *http.ServeMux, title string) huma.API {
	api := humago.New(mux, huma.Config{
		OpenAPI: &huma.OpenAPI{
			OpenAPI: "3.1.0",
			Info:    &huma.Info{Title: title, Version: "1"},
			Components: &huma.Components{
				Schemas:         huma.NewMapRegistry("#/components/schemas/", nameSchema),
				SecuritySchemes: map[string]*huma.SecurityScheme{"token": {Type: "http", Scheme: "bearer"}},
			},
			Security: []map[string][]string{{"token": {}}, {}},
		},
		Formats: huma.DefaultFormats, DefaultFormat: mediaTypeJSON,
		RejectUnknownQueryParameters: true,
	})
	for name, encode := range map[string]func() ([]byte, error){
		"openapi.json": func() ([]byte, error) { return json.Marshal(api.OpenAPI()) }, "openapi.yaml": api.OpenAPI().YAML,
		"openapi-3.0.json": api.OpenAPI().Downgrade, "openapi-3.0.yaml": api.OpenAPI().DowngradeYAML,
	} {
		getDocument := sync.OnceValues(encode)
		mux.HandleFunc("GET /"+name, func(w http.ResponseWriter, _ *http.Request) {
			document, _ := getDocument() // The schemas are constant, and tests encode them.
			w.Header().Set("Content-Type", "application/openapi+"+path.Ext(name)[1:])
			_, _ = w.Write(document) // A write fails only if the client is gone.
		})
	}
	return api
}

// nameSchema keeps apart the names, such as Validator, that two packages use.
func nameSchema(t reflect.Type, hint string) string {
	for t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	if path.Base(t.PkgPath()) == "types" {
		return "Ledger" + huma.DefaultSchemaNamer(t, hint)
	}
	return huma.DefaultSchemaNamer(t, hint)
}

// describeContent documents a body that has one of bodyTypes.
func (f *Front) describeContent(mediaType string, bodyTypes ...reflect.Type) map[string]*huma.MediaType {
	schema := new(huma.Schema)
	for _, bodyType := range bodyTypes {
		schema.AnyOf = append(schema.AnyOf, f.api.OpenAPI().Components.Schemas.Schema(bodyType, true, ""))
	}
	if len(bodyTypes) == 1 {
		schema = schema.AnyOf[0]
	}
	return map[string]*huma.MediaType{mediaType: {Schema: schema}}
}

// describeResponses documents an operation whose response Huma cannot infer.
func (f *Front) describeResponses(mediaType string, bodyTypes ...reflect.Type) map[string]*huma.Response {
	return map[string]*huma.Response{
		"200":     {Description: "OK", Content: f.describeContent(mediaType, bodyTypes...)},
		"default": {Description: "Error", Content: f.describeContent(new(apitypes.Problem).ContentType(""), reflect.TypeFor[apitypes.Problem]())},
	}
}

// describeQuotedIntegers corrects the fields with encoding/json's "string" option, which Huma ignores.
func describeQuotedIntegers(registry huma.Registry) {
	for name, schema := range registry.Map() {
		for _, field := range reflect.VisibleFields(registry.TypeFromRef("#/components/schemas/" + name)) {
			if property, options, _ := strings.Cut(field.Tag.Get("json"), ","); strings.Contains(options, "string") {
				schema.Properties[property] = &huma.Schema{Type: huma.TypeString, Pattern: "^[0-9]+$"}
			}
		}
	}
}
