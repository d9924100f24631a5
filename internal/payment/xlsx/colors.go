package xlsx

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

const (
	colorWhite = "FFFFFF"
	colorBlack = "000000"
	// colorPattern stands for a background that has several colors.
	colorPattern = "pattern"
	// minVisibleDifference is the distance, in one channel of 256 levels, at which text shows on its background.
	minVisibleDifference = 24
	// customizableColorCount is the number of indexed colors that precede the system's text and background colors.
	customizableColorCount = 64
)

var (
	// themeColorNames are in the order of a color's theme attribute, which differs from that of the theme part.
	themeColorNames = strings.Fields("lt1 dk1 lt2 dk2 accent1 accent2 accent3 accent4 accent5 accent6 hlink folHlink")
	// defaultIndexedColors are those of ECMA-376, part 1, 18.8.27.
	defaultIndexedColors = strings.Fields(`
		000000 FFFFFF FF0000 00FF00 0000FF FFFF00 FF00FF 00FFFF 000000 FFFFFF FF0000 00FF00 0000FF FFFF00 FF00FF 00FFFF
		800000 008000 000080 808000 800080 008080 C0C0C0 808080 9999FF 993366 FFFFCC CCFFFF 660066 FF8080 0066CC CCCCFF
		000080 FF00FF FFFF00 00FFFF 800080 800000 008080 0000FF 00CCFF CCFFFF CCFFCC FFFF99 99CCFF FF99CC CC99FF FFCC99
		3366FF 33CCCC 99CC00 FFCC00 FF9900 FF6600 666699 969696 003366 339966 003300 333300 993300 993366 333399 333333
		000000 FFFFFF`)
)

// palette has the RGB values of a workbook's theme and indexed colors.
type palette struct {
	// rgbByReference has keys such as "theme 4" and "indexed 10".
	rgbByReference map[string]string
	// customCount is the number of indexed colors that the styles part has replaced so far.
	customCount int
}

func newPalette() *palette {
	p := &palette{rgbByReference: map[string]string{"theme 0": colorWhite, "theme 1": colorBlack}}
	for index, color := range defaultIndexedColors {
		p.rgbByReference[fmt.Sprint("indexed ", index)] = color
	}
	return p
}

// readTheme reads the theme's own color scheme, which precedes any further ones.
func (p *palette) readTheme(parts archive, partName string) error {
	isRead := false
	return parts.scanPart(partName, maxMetadataBytes, func(e *element) error {
		isRead = isRead || e.name == "clrScheme"
		index, color := slices.Index(themeColorNames, e.parentName), e.getAttribute("lastClr")
		if e.name == "srgbClr" {
			color = e.getAttribute("val")
		}
		if !isRead && index >= 0 && color != "" {
			p.rgbByReference[fmt.Sprint("theme ", index)] = normalizeRGB(color)
		}
		return nil
	})
}

// addStyleElement takes an element of the styles part.
func (p *palette) addStyleElement(e *element) error {
	if e.parentName == "indexedColors" && p.customCount < customizableColorCount {
		p.rgbByReference[fmt.Sprint("indexed ", p.customCount)] = normalizeRGB(e.getAttribute("rgb"))
		p.customCount++
	}
	return nil
}

// normalizeRGB removes the alpha channel, which spreadsheets ignore.
func normalizeRGB(color string) string {
	return strings.ToUpper(color[max(0, len(color)-len(colorWhite)):])
}

// parseColor returns equal results for equal colors. It returns "" for the automatic color.
func (p *palette) parseColor(e *element) string {
	color := normalizeRGB(e.getAttribute("rgb"))
	for _, attribute := range []string{"indexed", "theme"} {
		if index, err := strconv.Atoi(strings.TrimSpace(e.getAttribute(attribute))); err == nil {
			reference := attribute + " " + strconv.Itoa(index)
			color = cmp.Or(p.rgbByReference[reference], reference)
		}
	}
	tint, _ := strconv.ParseFloat(e.getAttribute("tint"), 64)
	channels, err := hex.DecodeString(color)
	if tint == 0 || color == "" {
		return color
	} else if err != nil {
		return fmt.Sprintf("%s %.2f", color, tint)
	}
	applyTint(channels, min(max(tint, -1), 1))
	return fmt.Sprintf("%X", channels)
}

// applyTint moves the HSL lightness of channels toward black if tint is negative, and otherwise toward white.
func applyTint(channels []byte, tint float64) {
	const white = math.MaxUint8
	lightness := (float64(slices.Min(channels)) + float64(slices.Max(channels))) / 2
	tinted, chromaFactor := lightness*(1-math.Abs(tint))+white*max(tint, 0), 0.0
	if maxChroma := min(lightness, white-lightness); maxChroma > 0 {
		chromaFactor = min(tinted, white-tinted) / maxChroma
	}
	for index, channel := range channels {
		channels[index] = byte(math.Round(tinted + (float64(channel)-lightness)*chromaFactor))
	}
}

// areColorsSimilar takes results of parseColor.
func areColorsSimilar(first, second string) bool {
	firstChannels, firstErr := hex.DecodeString(first)
	secondChannels, secondErr := hex.DecodeString(second)
	if firstErr != nil || secondErr != nil {
		return first == second
	}
	return slices.EqualFunc(firstChannels, secondChannels, func(a, b byte) bool {
		return max(a, b)-min(a, b) < minVisibleDifference
	})
}
