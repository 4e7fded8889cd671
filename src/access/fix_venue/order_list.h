// How much has come of the venue's answer to an OrderMassStatusRequest.
#pragma once

#include "base/parse.h"
#include "fix_codec/codec.h"

namespace headroom::fix_venue {

class OrderList {
public:
    void on_message(const fix::Incoming& message) {
        constexpr int mass_status_req_id = 584;
        constexpr int tot_num_reports = 911;
        constexpr int last_rpt_requested = 912;
        if (message.field(mass_status_req_id).empty()) return;
        const std::string& is_last = message.field(last_rpt_requested);
        const auto total = parse_number<std::size_t>(message.field(tot_num_reports));
        ++reports_;
        is_partial_ = total ? reports_ < *total : is_last == "N";
    }

    [[nodiscard]] bool has_begun() const { return reports_ != 0; }
    // The venue has said that there is more.
    [[nodiscard]] bool is_partial() const { return is_partial_; }

private:
    std::size_t reports_ = 0;
    bool is_partial_ = false;
};

}  // namespace headroom::fix_venue
