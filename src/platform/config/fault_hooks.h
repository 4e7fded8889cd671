#pragma once

namespace headroom::config {

// Beyond loopback or with a venue, `testing.fault_hooks` also needs this set to 1 in the node's
// environment, so that a test's file can't bring them into production.
inline constexpr const char* fault_hooks_variable = "HEADROOM_FAULT_HOOKS";

}  // namespace headroom::config
