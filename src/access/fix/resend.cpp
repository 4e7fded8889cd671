#include "fix/resend.h"

#include <algorithm>
#include <array>
#include <utility>

#include "fix_codec/dictionary.h"
#include "fix_codec/tags.h"

namespace headroom::fix {

Outgoing repeat_of(Incoming first, std::vector<Field> header) {
    Outgoing again{first.field(tag::msg_type).front(), std::move(header)};
    constexpr std::array envelope{tag::begin_string,   tag::body_length,    tag::msg_type,
                                  tag::msg_seq_num,    tag::sender_comp_id, tag::sending_time,
                                  tag::target_comp_id, tag::check_sum};
    for (Field& field : first.fields) {
        if (std::ranges::count(envelope, field.tag) != 0) continue;
        // It may be a repeat itself.
        if (field.tag == tag::poss_resend && again.fields.front().tag == field.tag) continue;
        again.fields.push_back(std::move(field));
    }
    return again;
}

std::optional<Resend::Repeat> Resend::step(const Numbering& store,
                                           const std::string& sending_time) {
    const auto kept = store.first_kept_from(unread_);
    const Sequence next = kept ? std::min(kept->sequence, end_) : end_;
    auto message = next < end_ ? parse(kept->text) : std::nullopt;
    if (next < end_ && (!message || is_session_type(message->field(tag::msg_type)))) {
        unread_ = next + 1;
        return std::nullopt;
    }
    if (unsent_ < next) {
        unread_ = next;
        return Repeat{std::exchange(unsent_, next),
                      {'4',
                       {{tag::poss_dup_flag, "Y"},
                        {tag::orig_sending_time, sending_time},
                        {tag::new_seq_no, std::to_string(next)},
                        {tag::gap_fill_flag, "Y"}}}};
    }
    unsent_ = unread_ = next + 1;
    std::vector<Field> header{{tag::poss_dup_flag, "Y"},
                              {tag::orig_sending_time, message->field(tag::sending_time)}};
    return Repeat{next, repeat_of(std::move(*message), std::move(header))};
}

}  // namespace headroom::fix
