#pragma once

#include <utility>

#include "model/losses.h"

namespace headroom::model {

// Runs `work` on plain instructions, and then on AVX-512 if this processor has it.
template <class Work>
void on_each_width(Work work) {
#ifdef __x86_64__
    const bool had = std::exchange(has_avx512, false);
    work();
    has_avx512 = had;
#endif
    work();
}

}  // namespace headroom::model
