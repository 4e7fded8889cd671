#pragma once

#include <utility>

#include "model/losses.h"

namespace headroom::model {

// Runs `work` on plain instructions, and then on AVX2 and AVX-512 if this processor has them.
template <class Work>
void on_each_width(Work work) {
#ifdef __x86_64__
    const bool had_avx512 = std::exchange(has_avx512, false);
    const bool had_avx2 = std::exchange(has_avx2, false);
    work();
    has_avx2 = had_avx2;
    work();
    has_avx512 = had_avx512;
#endif
    work();
}

}  // namespace headroom::model
