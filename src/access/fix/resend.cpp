#include "fix/resend.h"

#include <algorithm>
#include <utility>

#include "fix_codec/tags.h"

namespace headroom::fix {

Resend::Repeat Resend::step(Numbering& store, const std::string& sending_time) {
    const auto kept = store.first_kept_from(next_);
    body_.clear().add(tag::poss_dup_flag, 'Y');
    if (kept && kept->sequence == next_) {
        body_.add(tag::orig_sending_time, first_sent_.of(kept->sent_us)).add_fields(kept->fields);
        return {next_++, kept->type, body_.text()};
    }
    const Sequence next = kept ? std::min(kept->sequence, end_) : end_;
    body_.add(tag::orig_sending_time, sending_time)
        .add(tag::new_seq_no, next)
        .add(tag::gap_fill_flag, 'Y');
    return {std::exchange(next_, next), '4', body_.text()};
}

}  // namespace headroom::fix
