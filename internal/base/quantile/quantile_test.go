package quantile

import "testing"

func TestQuantileIsTheLowestValueThatCoversTheWeight(t *testing.T) {
	var samples Samples[int]
	if median := samples.FindMedian(); median != 0 {
		t.Errorf("the median of no samples is %d, expected 0", median)
	}
	for value, weight := range map[int]uint64{-10: 1, 20: 2, 30: 1, 40: 2} {
		samples.Add(value, weight)
	}
	for numerator, expected := range []int{-10, -10, 20, 20, 30, 40, 40} {
		if actual := samples.FindQuantile(float64(numerator), 6); actual != expected {
			t.Errorf("quantile %d/6 is %d, expected %d", numerator, actual, expected)
		}
	}
	if median := samples.FindMedian(); median != 20 {
		t.Errorf("the median is %d, expected 20", median)
	}
}
