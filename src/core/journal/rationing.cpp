#include "journal/rationing.h"

#include <utility>

#include "journal/tenure.h"

namespace headroom::journal {

namespace {
constexpr Duration look_interval = 100ms;
}

bool Rationing::admits(JournalId journal, Epoch epoch) const {
    if (is_clients_session(journal)) return disk_.room() != Room::reserve_half_spent;
    return !has_one_writer(journal) || epoch != first_epoch || !is_in_force();
}

void Rationing::on_tick(Instant now) {
    const bool in_force = is_in_force();
    if (std::exchange(was_in_force_, in_force) != in_force) {
        host_.log(in_force ? Severity::alert : Severity::info,
                  in_force ? "Can't save orders to the bulk log: No space left on the disk. Fills "
                             "and commands go into the reserve. Run `headroom trim`, or make room"
                           : "The disk has room for orders again");
    }
    if (!in_force || now < look_at_ || (look_ && !look_->done())) return;
    look_at_ = now + look_interval;
    look_ = disk_.start({.action = DiskAction::replenish});
}

}  // namespace headroom::journal
