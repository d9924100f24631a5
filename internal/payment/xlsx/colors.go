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
)

// rgbByColorReference has the colors that every default theme and palette defines equally.
var rgbByColorReference = map[string]string{
	"theme 0": colorWhite, "indexed 1": colorWhite, "indexed 9": colorWhite, "indexed 65": colorWhite,
	"theme 1": colorBlack, "indexed 0": colorBlack, "indexed 8": colorBlack, "indexed 64": colorBlack,
}

// parseColor returns equal results for equal colors. It returns "" for the automatic color.
func parseColor(e *element) string {
	color := strings.ToUpper(e.getAttribute("rgb"))
	color = color[max(0, len(color)-len(colorWhite)):] // Spreadsheets ignore the alpha channel.
	for _, attribute := range []string{"indexed", "theme"} {
		if index := e.getAttribute(attribute); index != "" {
			color = cmp.Or(rgbByColorReference[attribute+" "+index], attribute+" "+index)
		}
	}
	tint, _ := strconv.ParseFloat(e.getAttribute("tint"), 64)
	channels, err := hex.DecodeString(color)
	if tint == 0 {
		return color
	} else if err != nil {
		return fmt.Sprintf("%s %.2f", color, tint)
	}
	for index, channel := range channels { // A negative tint mixes in black, and a positive one white.
		channels[index] = byte(float64(channel)*(1-math.Abs(tint)) + math.MaxUint8*max(tint, 0))
	}
	return fmt.Sprintf("%X", channels)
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
