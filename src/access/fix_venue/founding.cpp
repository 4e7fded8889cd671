#include "fix_venue/founding.h"

#include "fix_codec/tags.h"

namespace headroom::fix_venue {

Founding Founding::at_first_start(std::int32_t business_date, std::int64_t wall_s,
                                  const cctz::time_zone& zone, std::int64_t as_of_s) {
    const cctz::civil_day today(
        cctz::convert(std::chrono::sys_seconds(cctz::seconds(wall_s)), zone));
    const cctz::civil_day day =
        business_date == 0 ? today
                           : cctz::civil_day(business_date / 10'000, business_date / 100 % 100,
                                             business_date % 100);
    const std::int64_t start_s =
        cctz::convert(cctz::civil_second(day < today ? day + 1 : day), zone)
            .time_since_epoch()
            .count();
    const std::int64_t from_s = std::min(start_s, wall_s);
    return {business_date,
            static_cast<std::int32_t>(today.year()) * 10'000 + today.month() * 100 + today.day(),
            wall_s, from_s, as_of_s > from_s ? std::min(as_of_s, wall_s) : 0};
}

// An earlier day's trade that the venue first reported on a later one may have missed the
// statement.
Founding::Verdict Founding::judge(const adapter::Event& trade, const fix::Incoming& message,
                                  std::int64_t written_s) const {
    const bool is_resent = message.field(fix::tag::poss_dup_flag) == "Y";
    if (trade.time_s >= first_start_s && !is_resent) return Verdict::later;
    const std::int64_t sent_s =
        fix::parse_timestamp(message.field(fix::tag::orig_sending_time)).value_or(0) / 1'000'000;
    const std::int64_t time_s = trade.time_s != 0 ? trade.time_s : sent_s;
    const auto is_before = [](std::int64_t stated, std::int64_t end) {
        return stated != 0 && stated < end;
    };
    if (as_of_s != 0 && is_before(time_s, as_of_s + 1 + trade.clock_lead_s)) {
        const bool is_sure = is_before(trade.is_listed ? time_s : sent_s, as_of_s - as_of_margin_s);
        return is_sure ? Verdict::in_positions : Verdict::unclear;
    }
    if (!is_before(time_s, first_start_s) && !is_before(trade.day, first_day))
        return Verdict::later;
    const bool is_past = business_date != 0 && business_date < first_day;
    const std::int32_t first_open_day =
        business_date == 0 ? first_day : business_date + (is_past ? 1 : 0);
    if (trade.day != 0 ? trade.day >= first_open_day : !is_before(time_s, from_s)) {
        // Files that are of a close, or of a day to come, have said which trades they lack.
        const bool may_be_later =
            written_s > from_s && (business_date == 0 || business_date == first_day);
        return may_be_later && is_before(time_s, written_s + trade.clock_lead_s)
                   ? Verdict::before_writing
                   : Verdict::later;
    }
    if (trade.is_listed) return trade.time_s < from_s ? Verdict::in_positions : Verdict::unclear;
    constexpr std::int64_t day_s = 86'400;
    const bool is_sure = business_date != 0 && is_before(sent_s, from_s - (is_past ? day_s : 0));
    return is_sure ? Verdict::in_positions : Verdict::unclear;
}

}  // namespace headroom::fix_venue
