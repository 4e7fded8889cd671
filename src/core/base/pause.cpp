#include "base/pause.h"

namespace headroom {
namespace {

// Asking a pauser costs a reading of the clock.
constexpr std::uint32_t steps_per_look = 8;

struct OfThread {
    Pauser* pauser = nullptr;
    std::uint32_t steps = 0;
};
thread_local OfThread own;

}  // namespace

void may_pause() {
    if (own.pauser != nullptr) own.pauser->pause_if_due();
}

void may_pause_soon() {
    if (++own.steps % steps_per_look == 0) may_pause();
}

void Pauser::install(Pauser* pauser) { own.pauser = pauser; }

}  // namespace headroom
