#include "model/losses.h"

#include <algorithm>

#ifdef __x86_64__
#include <immintrin.h>
#endif

namespace headroom::model {
namespace {

#ifdef __x86_64__
// All 32 cells fit in four registers, so eight scenarios cost two permutes and no gather.
[[gnu::target("avx512f")]] void add_by_permutes(Losses& sum, const CellLosses& losses,
                                                const CellMap& map) {
    const __m512d first = _mm512_load_pd(&losses[0]);
    const __m512d second = _mm512_load_pd(&losses[8]);
    const __m512d third = _mm512_load_pd(&losses[16]);
    const __m512d fourth = _mm512_load_pd(&losses[24]);
    const __m512i upper_bit = _mm512_set1_epi64(16);
    for (std::size_t scenario = 0; scenario < scenarios_max; scenario += 8) {
        const __m512i cells = _mm512_maskz_cvtepu8_epi64(0xff, _mm_loadu_si64(&map[scenario]));
        const __m512d added = _mm512_mask_blend_pd(_mm512_test_epi64_mask(cells, upper_bit),
                                                   _mm512_permutex2var_pd(first, cells, second),
                                                   _mm512_permutex2var_pd(third, cells, fourth));
        _mm512_store_pd(&sum[scenario], _mm512_add_pd(_mm512_load_pd(&sum[scenario]), added));
    }
}

using RoughCells = std::array<float, cells_max>;

[[gnu::target("avx512f")]] void add_by_permutes(RoughLosses& sum, const RoughCells& losses,
                                                const CellMap& map) {
    const __m512 lower = _mm512_loadu_ps(&losses[0]);
    const __m512 upper = _mm512_loadu_ps(&losses[16]);
    for (std::size_t scenario = 0; scenario < scenarios_max; scenario += 16) {
        const __m512i cells = _mm512_maskz_cvtepu8_epi32(
            0xffff, _mm_load_si128(reinterpret_cast<const __m128i*>(&map[scenario])));
        _mm512_store_ps(&sum[scenario], _mm512_load_ps(&sum[scenario]) +
                                            _mm512_permutex2var_ps(lower, cells, upper));
    }
}

// A permute reaches only eight cells here, and a cell's next two bits choose among four of them.
[[gnu::target("avx2")]] void add_by_blends(RoughLosses& sum, const RoughCells& losses,
                                           const CellMap& map) {
    const __m256 first = _mm256_loadu_ps(&losses[0]);
    const __m256 second = _mm256_loadu_ps(&losses[8]);
    const __m256 third = _mm256_loadu_ps(&losses[16]);
    const __m256 fourth = _mm256_loadu_ps(&losses[24]);
    for (std::size_t scenario = 0; scenario < scenarios_max; scenario += 8) {
        const __m256i cells = _mm256_cvtepu8_epi32(_mm_loadu_si64(&map[scenario]));
        const __m256 odd = _mm256_castsi256_ps(_mm256_slli_epi32(cells, 28));
        const __m256 high = _mm256_castsi256_ps(_mm256_slli_epi32(cells, 27));
        const __m256 lower = _mm256_blendv_ps(_mm256_permutevar8x32_ps(first, cells),
                                              _mm256_permutevar8x32_ps(second, cells), odd);
        const __m256 upper = _mm256_blendv_ps(_mm256_permutevar8x32_ps(third, cells),
                                              _mm256_permutevar8x32_ps(fourth, cells), odd);
        _mm256_store_ps(&sum[scenario],
                        _mm256_load_ps(&sum[scenario]) + _mm256_blendv_ps(lower, upper, high));
    }
}
#endif

}  // namespace

void add(RoughLosses& sum, const CellLosses& losses, const CellMap& map) {
    std::array<float, cells_max> rough;
    std::copy(losses.begin(), losses.end(), rough.begin());
#ifdef __x86_64__
    if (has_avx512) return add_by_permutes(sum, rough, map);
    if (has_avx2) return add_by_blends(sum, rough, map);
#endif
    for (std::size_t scenario = 0; scenario < scenarios_max; ++scenario) {
        sum[scenario] += rough[map[scenario]];
    }
}

void CellLosses::set_worst() {
    std::fill(begin() + worst_cell, end(), front());
    std::fill(begin() + worst_cell, end(), range_of(*this).second);
}

void add(Losses& sum, const CellLosses& losses, const CellMap& map) {
#ifdef __x86_64__
    if (has_avx512) return add_by_permutes(sum, losses, map);
#endif
    for (std::size_t scenario = 0; scenario < scenarios_max; ++scenario) {
        sum[scenario] += losses[map[scenario]];
    }
}

std::pair<double, double> range_of(const CellLosses& losses) {
    return vectorised([&] {
        std::array<double, cells_max / 2> low;
        std::array<double, cells_max / 2> high;
        for (std::size_t lane = 0; lane < cells_max / 2; ++lane) {
            low[lane] = std::min(losses[lane], losses[lane + cells_max / 2]);
            high[lane] = std::max(losses[lane], losses[lane + cells_max / 2]);
        }
        for (std::size_t half = cells_max / 4; half > 0; half /= 2) {
            for (std::size_t lane = 0; lane < half; ++lane) {
                low[lane] = std::min(low[lane], low[lane + half]);
                high[lane] = std::max(high[lane], high[lane + half]);
            }
        }
        return std::pair{low[0], high[0]};
    });
}

double least(const Losses& values) {
    return -most_of([&](std::size_t scenario) { return -values[scenario]; });
}

}  // namespace headroom::model
