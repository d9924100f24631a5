package xlsx

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// maxRunColors bounds the comparisons for each cell that has a shared string.
const maxRunColors = 64

// formattedText is a string with the Markup and the colors of its runs.
type formattedText struct {
	text      string
	markup    Markup
	runColors []string
}

// richText concatenates the runs of a string, without its phonetic guides.
type richText struct {
	text      []byte
	markup    Markup
	runColors []string
	// run has the properties of the run whose text comes next.
	run appearance
}

var escapePattern = regexp.MustCompile(`_x[0-9a-fA-F]{4}_`)

func (t *richText) addElement(e *element, colors *palette) error {
	switch {
	case e.parentName == "rPr":
		t.run.addFontElement(e, colors)
	case e.name == "t" && e.parentName != "rPh":
		if len(bytes.TrimSpace(e.text)) > 0 {
			t.markup |= t.run.markup
			if color := t.run.textColor; color != "" && !slices.Contains(t.runColors, color) {
				if t.runColors = append(t.runColors, color); len(t.runColors) > maxRunColors {
					return fmt.Errorf("a string exceeds the limit of %d colors", maxRunColors)
				}
			}
		}
		if t.text, t.run = append(t.text, e.text...), (appearance{}); len(t.text) > maxStringBytes {
			return fmt.Errorf("a string exceeds the limit of %d bytes", maxStringBytes)
		}
	}
	return nil
}

// takeText returns the unescaped text, and resets t.
func (t *richText) takeText() formattedText {
	taken := formattedText{unescapeText(string(t.text)), t.markup, t.runColors}
	*t = richText{text: t.text[:0]}
	return taken
}

func unescapeText(text string) string {
	if !strings.Contains(text, "_x") {
		return text
	}
	return escapePattern.ReplaceAllStringFunc(text, func(escape string) string {
		codePoint, _ := strconv.ParseUint(strings.Trim(escape, "_x"), 16, 16)
		return string(rune(codePoint))
	})
}
