package xlsx

import (
	"archive/zip"
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"path"
	"strings"
)

// These limits bound the time and the memory that any archive can take.
const (
	maxPartCount = 1 << 14
	maxNameBytes = 255
	// maxUnzippedBytes holds a full sheet of 1,048,576 payments.
	maxUnzippedBytes = 512 << 20
	// maxMetadataBytes bounds each part other than the sheets and the shared strings.
	maxMetadataBytes = 32 << 20
	// maxCompressionRatio applies above maxUncheckedBytes. A sheet of payments has a ratio of 10 to 30.
	maxCompressionRatio = 200
	maxUncheckedBytes   = 8 << 20
	maxTokenBytes       = 1 << 20
	maxElementDepth     = 64
)

// archive maps the lower-case name of each part to the part.
type archive map[string]*zip.File

func openArchive(data []byte) (archive, error) {
	const directoryEntrySignature = "PK\x01\x02"
	if bytes.Count(data, []byte(directoryEntrySignature)) > maxPartCount {
		return nil, fmt.Errorf("it exceeds the limit of %d parts", maxPartCount)
	}
	reader, err := zip.NewReader(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return nil, err
	}
	limitBytes := min(maxUnzippedBytes, max(maxUncheckedBytes, maxCompressionRatio*uint64(len(data))))
	parts, unzippedBytes := archive{}, uint64(0)
	for _, part := range reader.File {
		// archive/zip fails on a part that is longer than its declared size.
		if unzippedBytes += min(part.UncompressedSize64, limitBytes+1); unzippedBytes > limitBytes {
			return nil, fmt.Errorf("its content exceeds the limit of %d MiB, or of %d times the file's size",
				maxUnzippedBytes>>20, maxCompressionRatio)
		}
		name := normalizePartName(part.Name)
		if parts[name] != nil {
			return nil, fmt.Errorf("it has the part %.100q twice", name)
		}
		parts[name] = part
	}
	return parts, nil
}

func normalizePartName(name string) string {
	return path.Join("/", strings.ToLower(strings.ReplaceAll(name, `\`, "/")))
}

// element is an XML element. It is valid until the callback that receives it returns.
type element struct {
	name, parentName string
	attributes       []xml.Attr
	// text is the text after the last child.
	text []byte
}

func (e *element) getAttribute(name string) string {
	for _, attribute := range e.attributes {
		if attribute.Name.Local == name && attribute.Name.Space != "xmlns" {
			return attribute.Value
		}
	}
	return ""
}

func (e *element) isTrue(name string) bool {
	value := strings.TrimSpace(e.getAttribute(name))
	return value == "1" || strings.EqualFold(value, "true")
}

func (e *element) isFalse(name string) bool { return e.getAttribute(name) != "" && !e.isTrue(name) }

// scanPart calls visit at the end of each element, so children precede their parent.
func (a archive) scanPart(name string, maxBytes uint64, visit func(*element) error) error {
	part := a[name]
	if part == nil {
		return fmt.Errorf("the part %.100q is missing", name)
	} else if part.UncompressedSize64 > maxBytes {
		return fmt.Errorf("the part %.100q exceeds the limit of %d MiB", name, maxBytes>>20)
	}
	content, err := part.Open()
	if err != nil {
		return err
	}
	defer content.Close()
	limited := &io.LimitedReader{R: content}
	decoder := xml.NewDecoder(limited)
	if path.Ext(name) == ".vml" { // Excel writes the captions of its buttons as HTML, with an unclosed <br>.
		decoder.Strict, decoder.AutoClose, decoder.Entity = false, xml.HTMLAutoClose, xml.HTMLEntity
	}
	var stack [maxElementDepth]element
	for depth := 0; err == nil; {
		limited.N = maxTokenBytes
		token, tokenErr := decoder.Token()
		switch current := &stack[depth]; token := token.(type) {
		case xml.StartElement:
			if depth++; depth == maxElementDepth {
				return fmt.Errorf("the part %.100q exceeds the limit of %d nested elements", name, maxElementDepth)
			}
			current.text = current.text[:0]
			stack[depth] = element{token.Name.Local, current.name, token.Attr, stack[depth].text[:0]}
		case xml.CharData:
			if current.text = append(current.text, token...); len(current.text) >= maxTokenBytes {
				return fmt.Errorf("a text in the part %.100q exceeds the limit of %d bytes", name, maxTokenBytes)
			}
		case xml.EndElement:
			depth, err = depth-1, visit(current)
		case nil:
			if errors.Is(tokenErr, io.EOF) {
				return nil
			}
			return fmt.Errorf("the part %.100q: %w", name, tokenErr)
		}
	}
	return err
}

// relationship is a reference to a part. kind is the last segment of its type, such as worksheet.
type relationship struct{ kind, partName string }

func formatRelationshipsName(partName string) string {
	directory, base := path.Split(partName)
	return directory + "_rels/" + base + ".rels"
}

// readRelationships returns the relationships of a part, or of the archive for "/", by ID.
func (a archive) readRelationships(partName string) (map[string]relationship, error) {
	directory, _ := path.Split(partName)
	relationships := map[string]relationship{}
	return relationships, a.scanPart(formatRelationshipsName(partName), maxMetadataBytes, func(e *element) error {
		target := e.getAttribute("Target")
		if !path.IsAbs(target) {
			target = directory + target
		}
		relationships[e.getAttribute("Id")] = relationship{path.Base(e.getAttribute("Type")), normalizePartName(target)}
		if len(relationships) > maxPartCount || len(directory) > maxNameBytes {
			return fmt.Errorf("the part %.100q exceeds the limit of %d relationships, or of %d bytes in its name",
				partName, maxPartCount, maxNameBytes)
		}
		return nil
	})
}

// findPart returns the name of the only part of a kind, or "" if there is none.
func findPart(relationships map[string]relationship, kind string) (partName string, err error) {
	for _, candidate := range relationships {
		if candidate.kind != kind || candidate.partName == partName {
			continue
		} else if partName != "" {
			return "", fmt.Errorf("it has several parts of the type %s", kind)
		}
		partName = candidate.partName
	}
	return partName, nil
}
