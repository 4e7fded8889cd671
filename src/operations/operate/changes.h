// Requests that change contracts and books. Each is planned from the present state, and shown.
#pragma once

#include "operate/request.h"

namespace headroom::operate {

struct ChangeReport {
    // Nothing has changed in any but the last.
    enum class Stage : std::uint8_t { shown, needless, unconfirmed, unseconded, sent };

    Stage stage = Stage::sent;
    std::string what;
    std::vector<std::string> lines;  // The differences, and then those that begin with CHECK.
    Receipt receipt;                 // Until it is sent, only the id.
};

[[nodiscard]] bool is_change(std::string_view action);
// Besides its own, each takes the fields `who`, `why`, `id`, `apply` and `confirm`.
Result<ChangeReport> perform_change(Session& session, const Request& request, Duration timeout);

}  // namespace headroom::operate
