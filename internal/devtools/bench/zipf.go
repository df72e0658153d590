package bench

import "math"

const (
	zipfExponent = 0.99
	// zipfExactTerms is the number of terms of the normalizing sum that are added one by one.
	zipfExactTerms = 1000
)

// zipf samples ranks in constant time with the approximation that YCSB uses. The standard library's
// sampler needs an exponent above 1.
type zipf struct {
	count int
	// totalWeight and headWeight are the sums of rank^-zipfExponent over all ranks and the first two.
	totalWeight, headWeight float64
	tailScale               float64
}

func newZipf(count int) zipf {
	z := zipf{count: count, headWeight: 1 + math.Pow(2, -zipfExponent)}
	exactCount := min(count, zipfExactTerms)
	for rank := 1; rank <= exactCount; rank++ {
		z.totalWeight += math.Pow(float64(rank), -zipfExponent)
	}
	const power = 1 - zipfExponent
	z.totalWeight += (math.Pow(float64(count)+0.5, power) - math.Pow(float64(exactCount)+0.5, power)) / power
	z.tailScale = (1 - math.Pow(2/float64(count), power)) / (1 - z.headWeight/z.totalWeight)
	return z
}

// findRank maps a uniform number in [0, 1) to a rank in [0, count). Rank 0 is the most frequent.
func (z *zipf) findRank(uniform float64) int {
	switch weight := uniform * z.totalWeight; {
	case weight < 1:
		return 0
	case weight <= z.headWeight:
		return 1
	}
	fraction := math.Pow(z.tailScale*(uniform-1)+1, 1/(1-zipfExponent))
	return min(int(float64(z.count)*fraction), z.count-1)
}
