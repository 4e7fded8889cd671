#pragma once

#include "fix_codec/tags.h"
