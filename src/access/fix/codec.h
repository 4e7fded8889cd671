#pragma once

#include "fix_codec/codec.h"
