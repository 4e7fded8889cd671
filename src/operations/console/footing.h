// What a proposal's words rest on. If that changes before the approval, they mean something else.
#pragma once

#include "operate/request.h"

namespace headroom::console {

// The holders of its names and its files', the shares that its lots are in, the close or the load
// that would end it, the jump that it would believe, and the held fills that it would drop.
Result<Buffer> footing_of(operate::Session& session, const operate::Request& request,
                          Duration timeout);

}  // namespace headroom::console
